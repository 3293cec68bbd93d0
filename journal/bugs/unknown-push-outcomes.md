# Pushes got a false or unknown outcome

Superseded by [push stamps](../design/push-stamps.md).

Independent model-run tests of client histories and of the documented exceptions found the first four. The fault harness had tolerated the second.

| Sequence | Cause | Fix | Test in `shard/owner` |
| --- | --- | --- | --- |
| The loser of an identical update got an unknown outcome | The search ignored the token | An original must have the same token, and must not have been reverted before the advertisement | `TestPush_randomCommandsAreDecidedOnceAcrossFailovers` |
| A repeated update failed in a failover | Only the owner's memory had the advertisement | The log carries it, and every replica caches it | The same |
| A first landing failed in a failover, or beside other landings of its token | The same, and a limit of 8 advertisements. Any update by the token counted as the original | The limit is 1,024. A landing that the record lacks can have an original only from before the record began | `TestPush_newLandingSucceedsAfterARewindOfItsToken` |
| A resent landing was reported as rejected | Landings were exempt from the search after a rejection | They are searched if the record suggests a copy | `TestPush_copyOfALandingWhosePackFailsIsNotRejected` |
| An applied write got the quota error of another push (found by a model-run test of durability) | A batch's error replaced the answers of its recognized copies | Those answers are final | `TestPush_copyKeepsItsAnswerIfItsBatchExceedsTheQuota` |
| A partly rejected push got an unknown outcome (seen once in the fault harness; the cause is inferred) | Its repository was deleted before the search for an original | A failed search matters only if the record suggests a copy | `TestPush_partlyRejectedIsReportedAfterTheDeletionOfItsRepository` |
| The fourth fix gave a repeated conflict an unknown outcome (found by a model-run test of that fix) | A rejected push counted as a possible original | The record counts only arrivals that may have been applied | `TestPush_repeatedFailureOfALandingIsRejectedAgain` |
| That fix also let a third copy of a landing pass after a rewind (found by the same test) | The second copy, which changed nothing, replaced the original in the record | A repeated landing keeps the first sequence number | `TestPush_thirdCopyOfALandingIsNotAppliedAfterARewind` |
| The copy of a landing that was repeated after a rewind got an unknown outcome (found by the product tests) | With that first sequence number, it needed the advertisement, which the record dropped | The record keeps it | `TestPush_copyOfARepeatedLandingSucceeds` |
| The second fix made leaders lose their quorum (found by the fault harness) | The advertisement waited for its entry on the goroutine that reads the connection, and so blocked the acknowledgment | It passes the connection on first | `TestAdvertise_doesNotBlockItsConnectionDuringAProposal` |
| A new forwarded push failed in a rolling upgrade (found by the test of these fixes) | Without its advertisement it needed events that had expired | Before version 4, only the cached history is searched | `TestPushOrigin_readRecord_requiresAllEventsOnlyIfItsAdvertisementWasLogged` |

From cluster version 4, an advertisement waits for a log entry if it came through an HTTP proxy, the repository has had a rewind, or the
token has pushed to an earlier repository of the name. The entry of such a push grows by its name and about 80 bytes. Other pushes log nothing more.
The entries change no row, so a replica that restarts after a checkpoint lacks them. If that replica becomes the owner between an
advertisement and its POST, a repeated update still gets an unknown outcome. So it does before version 4.

One case cannot be decided. Two advertisements and two identical POSTs with one token are either a race, or a dry run, a push and its copy.
A rejection would be false for the second, so the outcome stays unknown. `TestPush_loserOfAnIdenticalUpdateWithTheSameTokenIsRejected` is an expected failure.

A landing whose branch is rewound between its advertisement and its POST can still get an unknown outcome: if its token has landed that commit
before, that cannot be decided. [An attempt to decide other landings](rewound-landing-outcome.md) failed.

## Trusting an unused advertisement

A trial counted each push that finds an unused advertisement as new. Both expected failures passed. But an applied push was then reported as `fetch first`
(`TestPush_randomCommandsAreDecidedOnceAcrossFailovers`), and a landing was applied twice (`TestPush_copyWithMarkerIsNeverAppliedAgain`), so it was dropped.
In each table the node receives the same bytes from one token, through a proxy that need not add a header.

| The node receives | Race | Copy |
| --- | --- | --- |
| `GET` | The loser begins | A dry run |
| `GET`, and a `POST` that creates `lock` | The winner | The only push, whose response the proxy loses |
| The same `POST` | The loser. Success would make two winners | The proxy resends. A rejection would be false |

`TestPush_loserAndCopyAreIdenticalWithOneToken` asserts that the requests are equal.

| The node receives | Repetition | Copy |
| --- | --- | --- |
| `GET`, and a `POST` that lands a commit | A client lands it | The same, but the proxy loses the response |
| `GET` | A second client begins | A dry run |
| A rewind of the branch by another token | | |
| The same `POST` | The second client. A rejection would have no cause | The proxy resends. Success would land it twice |
