# Paced demotions left most shards exposed to a second crash

- **Symptom:** Of three nodes with 8,192 shards, one was killed, and another crashed and restarted 2.5 s later. 6,273 shards stayed leaderless until the
  first returned, and 2,177 if the crash came after 4 s. With 48 shards none did, as the manual promised for a crash after about 2 s.
- **Cause:** A restarted replica waits for every other voter, so a group survives the second crash only once it has demoted the lost one.
  Demotions were limited to 128 in a tick, to spare the requests that had waited for the elections, and each survivor leads 4,096 groups.
- **Fix:** The limit is 512. The manual now says 3 s, because the work itself takes most of a second: without any limit, a crash after 2.5 s still stopped shards.
- **Test:** `TestDemotion_endsWithinASecondAtTheDefaultShardCount`.

The three nodes shared four cores with six clients, which made about 200 pushes a second. Each latency is from three kills.

| Limit | A second crash stops no shard after | Slowest push of the failover, s | Slowest push that ends later than 1.9 s, s |
|---|--:|--:|--:|
| 128 | 5.5 s | 1.33 to 1.58 | 0.07 to 0.08 |
| 512 | 3 s | 1.31 to 1.56 | 0.08 to 0.18 |
| None | 3 s | 1.39 to 1.44 | 0.39 to 0.50 |

Without a limit, one tick holds the Raft executor for all of that work, which on a slower machine could cost the two survivors their quorum.

## An earlier start, not adopted

A prototype started the demotions one tick earlier for each 512 exposed groups, at 1.4 s at the earliest. In the scripted group, all 4,096 then ended by 2.3 s.
Four kills of real nodes on four cores of an overloaded machine showed no gain. A second crash after 2.0, 2.3, 2.3 and 2.6 s left 7,681, 436, 8,193 and 8,193 shards leaderless 9 s later,
and the slowest request took up to 2.36 s. The restart may not have ended by then, and there was no control run. The earlier start competes with the requests that waited for the elections,
so it needs a measurement on a quiet machine first.
