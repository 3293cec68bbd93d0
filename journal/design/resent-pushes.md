# Resent pushes

Superseded by [push stamps](push-stamps.md).

This file describes release 5c1499f. [Resent pushes that were applied twice](../bugs/resent-push-applied-twice.md) has the present design.

## Problem

The POST of a push has no request id. libcurl resends it when a reused connection closes before any byte of the
response, and a proxy may be configured to do the same. 679e562 kept the connection after the advertisement, marked
it with a capability, and applied a recognized copy "if it can be". That assumed that a compare-and-swap makes a
second application impossible. It does not if another client has rewound or deleted the ref in between. The marker
also missed a faulty gateway's 503, which preceded the check, and every copy behind an HTTP proxy.

## Options

| Option | Outcome |
| --- | --- |
| Have git echo a nonce | Nothing carries one. `session-id` and cookies are off by default, `push-cert` needs a signature, and the echoed capabilities hold about three bits. A redirect costs a request, prints a warning and fails with `http.followRedirects=false` |
| Send the head of the response before proposing, or wait for its TCP acknowledgment | The packet can be lost, and the acknowledgment may come from a load balancer |
| Keep the marker, and never apply a marked POST that starts a connection | Safe without an HTTP proxy, and free. But a push whose `pre-push` hook or packing outlasts any idle timeout on the path would fail every time, and so would some pushes through a proxy that pools connections |
| Apply such a POST only if the owner finds no earlier copy | The original can still be waiting in a paused gateway, and be applied after the copy and a rewind |
| End the connection after every advertisement | Built first. libcurl never resends on a new connection, so no state and no clock is involved. The second handshake costs [7% of the server CPU](git-over-http.md) of the main job with TLS |
| **Keep the connection until the repository's first rewind, and end it from then on** | Chosen |

## One connection

An update passes its compare-and-swap twice only if the ref returns to its old id, which takes a deletion or a forced update.
The catalog records the first such effect of a repository. Until then, an advertisement keeps its connection and offers the
`agent` capability, which git echoes. That one bit tells any owner that the push was advertised before every rewind, so the
push cannot be a deliberate repetition. No record of advertisements is needed, and neither a failover nor the token matters.

- Without a rewind, the push needs no check at all. That is the main job.
- Otherwise the owner searches the events as described below. If they do not reach back far enough, the outcome is unknown.
  That can fail only the pushes that are in flight at a repository's first rewind.
- The copy's failure says nothing about the original. A refusal becomes 504 unless the POST directly follows its own
  advertisement on its connection. A rejection becomes an unknown outcome if the POST starts a connection, because the original may
  still wait in a paused gateway. The price is that message, with the reason, for a push that is rejected after a `pre-push` hook of over a minute.

A repository never returns to one connection, because no event shows that the last marked push has arrived. So a fleet that
force-pushes pays the second handshake. `report-status-v2`, the marker of 679e562, is now needed for landings.

One guarantee is lost. The marker does not name the repository, so a copy can reach a new repository of the same name.

## HTTP proxies

`Connection: close` ends one hop. haproxy keeps its client's connection, and closes it without a response when the
server does, so that the client resends. It turned out that haproxy 2.6 does end the client's connection if the body
has no length, so the advertisement has none. libgit2 1.9 cannot read such a body, so only git itself gets it.

nginx re-frames the body, and haproxy's `retry-on` resends by itself. For these the owner looks for the very update in
the repository's last 4,096 ref updates:

- If the update is there and would be rejected, the outcome is unknown. Answering `ok` would let two clients that
  create one lock ref at one commit both win.
- If it is there and would be applied, it is either a copy or a deliberate repetition, such as taking a lock again. A
  new command begins with an advertisement, and a copy does not. So it is applied only if its token has received a push
  advertisement since the ref returned to the old id.
- An atomic push is a possible copy only if all of its updates are there.

The events are replicated, so a new owner recognizes a copy too. The record of advertisements is in memory, and its
loss only turns a deliberate repetition into an unknown outcome. A push to a repository that has not changed since the
advertisement costs one map lookup. A gateway cannot consult the owner when it refuses a POST, so it sends 504 instead
of 429 or 503 if a header shows a proxy.

At first any advertisement counted, so a copy passed if its token had pushed anything after the rewind. Now each push uses up one
advertisement, and a forwarded repetition needs an unused one. A push does not say which advertisement it had. Taking the oldest
never refuses a real repetition, but each `Everything up-to-date` then leaves a spare one forever. Taking the newest errs towards
an unknown outcome, so it is used, and only for a push that shows a proxy.

The rest cannot be decided. Suppose that an unmarked push is applied, the ref is rewound, the same token gets an advertisement, and the
same bytes arrive again. Either the second command repeats the update, or it has nothing to send and the first was resent. The server
receives identical requests. More echoed bits would only postpone the case by a few rewinds. Refusing it would make a lock ref
impossible to take twice through nginx, on every retry. A copy also passes if 4,096 updates lie between the two.

## Landings

A landing has no old id. It was first exempt from this check, because the actor recognizes its commits on the branch.
That fails once another client has rewound or deleted the branch: the copy landed again, and git exited with 0. A landing is
now a possible copy if, since its token's last advertisement, that token has updated the branch and the branch was then
rewound or deleted. Both conditions are needed, so that writers that share a token and landings that merely race with a
forced push still succeed. Only the actor knows which updates are forced, so a landing does not share a batch with an
earlier ordinary update of its branch.

## Faults that a review found

| Sequence | Result | Fix |
| --- | --- | --- |
| A push of 1.2 MiB with a large `http.postBuffer` uses most of a quota, and is resent through nginx | The gateway's quota check printed `remote rejected` for the applied push | A pack error of a large possible copy is an unknown outcome, with its cause. Asking the owner would be exact, but needs another call |
| The pack of a small copy no longer unpacks, and one of its updates is not stale | An unpack error for the applied push | The owner searches for the original, as it does after a rejection |
| A marked copy shares a batch with the rewind of its ref, 4,096 updates after its original | It was applied again | A rewind in the batch counts like a committed one |
| The default branch changes between a landing on `refs/land/HEAD` and its copy | By reading, it lands on both branches | A Git client has to name the branch |

## REST

- net/http resends a request that has an `Idempotency-Key` if it can rewind the body or has none. The client now gives
  every mutation a body that cannot be rewound, so its own loop sees each unanswered attempt.
- A 404 or 409 for a retry was final, although a paused gateway could apply the unanswered attempt later. The client now
  reports an unknown outcome. Recording rejections under the key would be exact, but costs a log entry for each lost race.
- Only the gateway looked up a commit's key, so a delayed original could follow its retry and a rewind. The owner now
  checks the key in the repository's write queue.
- A replayed commit got 404 if the repository had been deleted since. It now gets the recorded result.

## The tests at 679e562

| Test | Failure |
| --- | --- |
| `TestPush_withLostResponseIsAppliedOnceAndNeverReportedAsRejected` | git exited with 0 in all 20 cases with a rewind, deletion or recreation, through TCP, haproxy, a retrying haproxy and nginx. Four of the other eight printed `rejected (fetch first)` |
| `TestPush_copyIsRecognizedByNextOwner` | git exited with 0 after the branch had been deleted |
| `TestPush_faultyGatewayDoesNotRefuseAppliedPush` | `HTTP 503` on all four paths |
| `TestClient_transportDoesNotHideUnansweredAttempt` | The retryable code of the replay instead of `outcome_unknown` |
| `TestCreateCommit_replayAfterDeletionReturnsFirstResult` | 404 |
| `TestRemote_followsForwardingHeaders` | `https://git.test:8080` instead of `https://git.test` |
| `TestFetch_keepalivePassesNginx` | No byte arrived in two minutes |
| `TestServer_refusesInvalidHead`, `TestServer_servesNoRequestAfterAmbiguousBody` | 200 for a request with two lengths or a folded line |
| `TestPromisesHoldUnderFaults` | Violations of "at most once" |
