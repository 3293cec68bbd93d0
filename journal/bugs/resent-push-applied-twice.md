# Resent pushes were applied twice

Superseded by [push stamps](../design/push-stamps.md).

Independent model-run tests of client histories, of recovery and of the documented exceptions lost the response to a push, undid the push
with another client, and saw its copy delete or recreate an acknowledged branch.

| Sequence | Cause | Fix | Test in `shard/owner` |
| --- | --- | --- | --- |
| An atomic push with a landing | The search required the `refs/land/` update in the events, which never have it | Only compare-and-swaps count | `TestPush_copyOfAnAtomicLandingIsNeitherAppliedNorRejected` |
| Over 4,096 updates in between, or an atomic push of 3,000 refs | A truncated history counted as "not applied" | The owner records a hash of each token's last 1,024 pushes. After a match it reads every event since, and refuses the push if some have expired | `TestPush_copyIsRecognizedBeyondTheCachedHistory` |
| A shared token runs another command, with or without a forwarding header | Any later advertisement of the token counted as the copy's | The tag described below | `TestPush_copyDoesNotUseALaterAdvertisementOfItsToken` |
| The name is deleted and created again | Git resent on its kept connection, and the search covered one repository | Every advertisement ends its connection. The record belongs to the name, so it also stops a proxy's copy | `TestPush_copyDoesNotReachTheNextRepositoryOfItsName` |
| A proxy's copy is rejected, and the delayed original applied (found by reading) | Rejections left no trace | The record has them, in one term | `TestPush_isNotAppliedAfterItsCopyWasRejected` |
| 4,096 updates and an idle command in between (found by a model-run test of these fixes) | The tag changed only for an update in the cached history | It also changes if that history lacks the token's pushes | `TestPush_tagChangesIfTheCachedHistoryLacksTheLastPush` |

## The tag

Git echoes `object-format=sha1` only if it was offered, and SHA-1 is the default. That is one free bit. The owner inverts it for a token
once an update by that token may have been undone, or its name has a new repository. A copy then matches no later advertisement until the
next inversion. The marker keeps its meaning, so a push that precedes the first rewind is still recognized exactly.

## Options that were rejected

- **A redirect to a URL with a nonce** would be exact. Against a mock server, git 2.39.5 and 2.51.2 posted to the new URL with their credentials. But
  both print a warning for each push, and cannot push at all with `http.followRedirects=false`, which works today.
- **Matching the client's address** passes the reported sequence only because its clients take different paths.
- **Best-effort calls to the followers** lose an advertisement exactly when a link fails, which is when owners change.

## What cannot be decided

These two histories of one token, behind a proxy, differ only in their last two steps:

| Step | The node receives | Repetition | Copy |
| --- | --- | --- | --- |
| 1 | `GET`, and a `POST` that creates `lock` | A client takes the lock | The same, but the proxy loses the response |
| 2 | The deletion of `lock` | Another token releases it | The same |
| 3 | Steps 1 and 2 for another ref | The tag is inverted twice. A client without a tag needs no such step | The same |
| 4 | `GET` | The client begins another push | A client begins a dry run |
| 5 | The `POST` of step 1 | The client takes the lock again | The proxy resends |

The requests are equal byte for byte, which `TestPush_copyAndRepetitionAreIdenticalAfterTwoInversionsOfTheTag` asserts. So no stored history helps.
Refusing step 5 would refuse every retry of a client without a tag too, so the push is applied.
`TestPush_copyIsNotAppliedWhileAnUntaggedCommandOfItsTokenIsPending` is an expected failure.

Only a response that changes the client's next request can separate the histories. Each further echoed capability adds rounds to step 3. The redirect is unbounded, so it was tried
again, in a proxy before a real cluster, with git 2.39.5 and 2.51. It worked for small and chunked pushes, with the token in the URL or in a header. But with `http.followRedirects=false`
every push failed. The node cannot see that setting, so such a client either cannot push or keeps both histories above.

[A restart of the owner](resent-push-after-restart.md) no longer matters.

## Cost

Each push needs a second connection, which an earlier measurement put at 5 to 7% of the server CPU with TLS. From cluster version 4, a forwarded push that has lost its
record gets an unknown outcome if the repository has had a rewind and has dropped events. [The log entries](unknown-push-outcomes.md) cost more. Nothing was measured again.
