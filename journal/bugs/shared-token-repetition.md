# A repeated ref update gets an unknown outcome beside another push of its token

Superseded by [push stamps](../design/push-stamps.md).

**Open. Found by** an independent model-run test of the clients, in 10 of 3,322 pushes of agents that shared a token behind haproxy or nginx, and in none of 1,812 direct ones. 5c1499f does the same.

**Symptom:** A client creates and deletes its branch twice, or once with SHA-256, and creates it again. The last push gets "an earlier copy may have been applied". It is not applied.

**Cause:** A push does not name its advertisement, so it [uses up the newest one](../design/resent-pushes.md). An earlier command of the token, for another branch, took that of the repetition.

**Why it is not fixed:** Behind a proxy, and once the repository has had a rewind, the node receives the same requests in these two histories.

| The node receives | Repetition | Copy |
| --- | --- | --- |
| `GET` | B begins a push of `other` | A dry run |
| Pushes that create and delete `lock`, and leave the tag as it was | A | A |
| `GET` | A begins to create `lock` again | B begins a push of `other` |
| The `POST` of `other` | B | B |
| The `POST` that creates `lock` | A | The proxy resends A's first push |

Applying the last request would apply a copy twice, which is worse than an unknown outcome. Separate tokens or a TCP load balancer avoid it.

If B's command began before the repository's first rewind, its push carries the marker, so the histories differ, as an independent model-run review showed.
Matching advertisements by the marker could decide that case. It was not built.

**Test:** `TestPush_repetitionIsAppliedAfterThePushOfAnEarlierCommandOfItsToken` asserts that the requests are equal, and expects the failure.
