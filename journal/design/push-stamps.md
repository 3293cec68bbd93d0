# Push stamps: an exact identity for a push that could be repeated

## Problem

The POST of a push has no request id, so its copy equals a deliberate repetition. Release 06eae7c guessed which advertisement a POST
followed, from two echoed capabilities, the `User-Agent`, a cache of each token's commands and a log entry for each forwarded
advertisement. [One history could not be decided](../bugs/resent-push-applied-twice.md#what-cannot-be-decided): real git behind a resending
proxy recreated a deleted branch, and exited with 0. Every push also paid a second TLS handshake, so that git itself would not resend.

## Invariant

At most one transmission of a push changes a ref, and none does after the rejection of another was reported.

1. The advertisement is redirected to `NAME.git/~REPO-SEQ-NONCE/` if its token could repeat a push.
2. A push is refused if its token has made the same update after SEQ, or if those events have expired. No stamp means SEQ 0.

Both transmissions have one stamp, which precedes the event of the first to be applied. Safety needs only rule 2, so a wrong decision
in rule 1 costs an unknown outcome and nothing else. Until a repository's first rewind, no ref returns to an earlier value, and neither rule
reads an event. That is the main job. After it, the owner indexes the events once for each term, and each check is a few map lookups.

Three decisions have no event. They get a catalog row for a day, in the entry of their batch or before their answer:

| Decision | Why it matters | Row |
| --- | --- | --- |
| A landing | No event names its source, and one that changes nothing has no event | Its updates and stamp. A copy is refused once the branch was rewound |
| The rejection of a POST that may be resent | The original may still wait in a paused gateway | Its updates and stamp. Later transmissions can only be rejected |
| A push by a namespace token or the admin token | The name can pass to a new repository | One for the token and name. The token then needs a stamp with the new id |

The rows reuse tables `L` and `P` with their keys, so cluster version 4 can write them, and owners of 06eae7c honor them.

| What else touches this state | Effect |
| --- | --- |
| Expiry of events | A push whose stamp is older is refused. From 9,000 effects, every push to a rewound repository is redirected |
| Failover, restart, eviction | The index is rebuilt from the events. The rows are replicated |
| Compaction, collection, flattening | They keep the events. A copy whose pack no longer unpacks is found by its event or row |
| Fork, restore from a backup | A new id, which no earlier stamp has |
| Forced recovery | A stamp above the sequence number is refused |
| A batch | A push whose check depends on an earlier write of the batch waits for the next one |

## Clients

Each pushed through a TCP proxy that lost the response, after another token had undone the push. Each then repeated the push.

| Client | Copy applied | Repetition |
| --- | --- | --- |
| git 2.39.5 and 2.56.0, go-git, libgit2, dulwich | No | Applied |
| JGit 4.11.9 | No | Applied, but only if `Location` is a whole URL |
| isomorphic-git 1.47.2, and git with a credential helper | No | Applied on a direct connection. They post to the first URL |

`Location` is only a path for every other client. Behind a TLS proxy that sends no header, a whole URL would name `http://`.
That one `User-Agent` test selects a spelling, and no safety rule depends on it.

## Clients that ignore the redirect

Superseded by [borrowed stamps](borrowed-stamps.md).

The first version assumed that git always posts to the redirected URL. It adopts a redirect only from its first request. With the token in
the URL, libcurl answers the 401 within that request. With a credential helper, git repeats the request, follows the redirect, and forgets it.
Git 2.39.5 and 2.56.0 both do so. Such a client could repeat nothing, and behind a proxy it could not push at all to a repository whose events had expired.

Redirecting the request without credentials would be exact. But it needs a call to the owner for the 401 of every push, and tells anybody
that the repository exists. So one echoed capability remains: only a stamped advertisement offers `agent`. A POST that has it and no stamp comes from such a client.

| Its POST | Rule |
| --- | --- |
| Follows its advertisement on a direct connection | It has the stamp of that advertisement |
| Is forwarded, or starts a connection | It is refused if any retained event is its update, or if the name is reused. A pending redirect of its token, which the owner keeps in memory, stands in for expired events and lifts a recorded rejection |

A push that was not redirected lacks the capability, and a stamped one ignores it, so the rule stays exact for both. For these clients alone, a copy can
pass if another command of its token is pending and either its event has expired, or a proxy without a forwarding header resends it on that command's connection.
06eae7c refuses some of those copies by its tag. Refusing them all would stop these clients from pushing to old repositories.
Letting a pending redirect admit a forwarded repetition was rejected: it would apply a copy beside any dry run.

## Options

| Option | Outcome |
| --- | --- |
| Redirect only within ten minutes of the rewind | It applies a later copy, which 06eae7c refuses, and it needs a clock. Not built |
| Refuse every late repetition once, and redirect the next command | Safe, but an hourly lock would fail each time. Kept only as the fallback for a missed redirect |
| Redirect every push after a repository's first rewind | Exact without an index, but an amended commit would end `http.followRedirects=false` for every token |
| A catalog row for each push | No limit of history, but a row in the main job, and cluster version 4 would need the events anyway |
| Trust the advertisement that precedes a POST on its connection | A proxy that pools connections could lend it to a copy. It only bounds the history that must be retained, except for the clients above |
| Keep a hash of each expired event in the repository's database | It would end the redirect of every push in old repositories. It changes the database's format, and is the next step if that redirect matters |

## Wrong guesses

- One row for each token and branch seemed enough for landings. It gave an unknown outcome to concurrent landings of one token beside rewinds,
  which 06eae7c accepts. So each landing has a row. At a token's limit of rows, one row for all its landings replaces them, and the refusal at that limit is gone.
- The model test found that 06eae7c hashes a creation and its deletion alike, because a zero id has no bytes. A rejected creation then blocked the deletion.
- `repo import` sends its own requests, and failed on the redirect. It now takes only the stamp from it, and keeps its configured URL.
- The copy of a landing whose pack failed was unknown only once: the record of that failure made the next copy look rejected.

## Beside 06eae7c

Superseded by [borrowed stamps](borrowed-stamps.md#beside-06eae7c).

Its owners ignore stamps, and decide by their own records of advertisements. At cluster version 4, an upgraded gateway therefore ends the
connection, offers the marker, and sends a tag that matches no advertisement. Those owners then refuse every repetition. They also refuse every
push to a rewound repository whose events have begun to expire, until that owner is upgraded. Echoing the real tag would avoid this, but keeps the guessing.
An upgraded owner redirects only a push that may fail anyway, because an old gateway answers a stamped URL with 400.
An old gateway also passes no stamp of a connection, so that owner refuses a push to a reused name, and a landing on a rewound branch that the token has written.
In a fault workload that does both often, 300 of about 5,600 new pushes were refused while releases were mixed, and none before or after.

## Gain

`bench session` with client TLS and uniform traffic, three nodes on two cores, in alternating runs of 15 s before and after the change.
The machine ran other work, so the runs differ by more than the gain. No answer was wrong.

| Server CPU for each operation, µs | Run 1 | Run 2 | Run 3 | Run 4 |
| --- | --: | --: | --: | --: |
| Two connections for each push | 1,290 | 1,241 | 1,027 | 971 |
| One connection | 1,326 | 1,092 | 1,021 | 910 |

The mean is 4% lower. The rows of landings and the redirect were not measured.

## Tests

`pushdedup.TestRule_randomTransmissionsAreAppliedAtMostOnce` delivers the transmissions of 2,400 histories in any order, with failovers, expired events,
quotas, reused names and clients that ignore the redirect. `TestClients_repeatAnUndonePushButNeverApplyItsCopy` runs the clients, and
`TestScenarios_copyOfAnUndonePushIsNeverApplied` resends through each node at each step of an upgrade.

## The behavior in release 0.5

### Resent pushes

Git and JGit silently resend a push whose connection closes before the response, and so do some proxies. Such a copy has the same bytes as a
deliberate repetition, such as creating a deleted branch again. If your token could repeat a push, the node therefore redirects the
request for the refs to `NAME.git/~STAMP/`, and git prints `warning: redirecting to`. The stamp says when the command began.
A push is not applied if its token has made the same update since then, or if the ref events since then have expired.

A token is redirected in these cases:

- A ref has returned to a value from which the token once moved it. That includes a deleted branch that the token created.
- A branch on which the token landed was rewound. Behind an HTTP proxy, that holds for any ref that the token pushed to.
- The token is a namespace token or the admin token, and has pushed to an earlier repository of the same name in the last day.
- In the last day, a push of the token was rejected behind an HTTP proxy or on a new connection. `fetch first` counts only for a ref that has been rewound.
- The repository has had a forced update or a ref deletion, and also over 9,000 writes or 24,000 ref updates. This applies to every token.

A redirected client must follow the redirect, so git needs `http.followRedirects` at its default.

Git that asks a credential helper follows the redirect but posts to the first URL, and so does isomorphic-git. On a direct connection,
the node uses the stamp of the preceding request instead. Behind an HTTP proxy or on a new connection, such a client can make any new update,
but it gets an unknown outcome for a repetition that the node cannot tell from a copy. Git 2.29 or later can repeat an update once or twice a day, and may need a
second attempt. Other clients, and git with `http.userAgent`, cannot. To lift this limit, put the token in the URL or in a header, or set
`http.proactiveAuth=basic` in git 2.46 or later.

Landings, rejections, reused names and the pushes of those clients are remembered for a day, so a proxy must not hold a push for longer.

### Behind a proxy

Without `--public-url`, a node builds `remote` from `X-Forwarded-Proto`, `X-Forwarded-Host` and `X-Forwarded-Port`. If the
first two are absent, it reads `Forwarded` instead of all three. The host defaults to `Host`, `X-Forwarded-Prefix` is added,
and port 443 implies `https`. Make the proxy overwrite or remove these headers in its clients' requests.
If a TLS proxy sends none of these, set `--public-url`.
A proxy must pass on `X-Request-Id`, which the Go client requires.

Prefer a TCP load balancer, or one of the shipped proxy configurations. Other HTTP proxies may resend a
request whose response is lost. The [copy of a push](../../docs/git.md#resent-pushes) is not applied, and its outcome is unknown. The copy of a REST write is
recognized only by its `Idempotency-Key`. A push may be redirected to a longer path, so a proxy that removes a path prefix must send
`X-Forwarded-Prefix`, unless `--public-url` has that prefix.

Make an HTTP proxy add `X-Forwarded-For` to every request that it forwards. A node that refuses the POST of a push then answers 504 instead of
403, 404, 429 or 503, because it cannot know whether an earlier copy was applied. It does the same if a Git client's POST does not follow its request
for the refs on one connection. If such a push has a `Content-Length` of over 256 KiB, an invalid pack or an exceeded quota is an unknown outcome
too, and git prints the cause. Responses with keepalives disable nginx's buffering by themselves.
A request with both `Content-Length` and `Transfer-Encoding`, or with a folded header line, gets 400 and ends its connection.
