# Leaders seal the audit log in memory, within a reservation

**Problem.** An independent model-run test measured the [first seal](audit-log.md#the-seal) with 8,192 shards, and read its use of the time.

- Each poll that found a record committed an entry in every shard, and took 1.1 to 4.0 s of CPU. The manual suggests one poll a second, for each namespace.
- A page read up to 16 records from every shard, which is 131,072 records of up to 16 KiB.
- The seal followed the upper bound of the time. While two clocks disagreed by 50 hours, it went 50 hours ahead. Readers copy it to all shards, and
  deadlines came from it, so all later records were kept that much longer, in no order of time.

**Invariant.** As before, no record is stored before a returned cursor, and the proof does not use the time.

## Options

| Option | Result |
|---|---|
| Poll less often | It does not bound the cost of many followers |
| Let the time be the seal | No entry at all, but a failover after a step of all clocks would hide records from a follower. Not built |
| One seal for the cluster, which a new leader reads | Writes would depend on another shard. Not built |
| **A reservation in each shard** | Chosen |

A seal entry also reserves the sequence numbers of the next 30 s. Up to there, the leader seals in memory, and its commands carry that seal.
A leader of a later term starts above the reservation. If an audited proposal is running, it may have taken a lower seal, so the leader commits an entry as before.
A forced recovery can lose the reservation, so it adds 30 s; only that case relies on the time.

The price is that after a change of leader, records of different shards can be out of order by up to 30 s.

Sequence numbers now follow the lower bound of the time. Each record has its own row in the expiry table, from its own time, which costs about 50 bytes.

A page takes two broadcasts. The first returns positions, and each node stops reading a shard beyond the best `limit` positions so far. The second seals, and returns
only the page. Like a listing, each node confirms all its leaderships at once.

## Measurements

Three nodes and the client shared four CPUs of a busy machine. The cluster had 40,000 records. Each cell is the CPU time of all nodes in ms, background work included,
for five consecutive requests of one run. The parts of the change were not measured separately.

| Request | 1,024 shards, before | After | 8,192 shards, before | After |
|---|---|---|---|---|
| Empty page | 30 | 0 to 20 | 280 to 390 | 70 to 200 |
| One creation, and the poll that finds it | 80 to 360 | 0 to 30 | 1,960 to 3,980 | 140 to 250 |
| The same, when it renews the reservations (one request) | | 130 | | 1,950 |
| First page of 1,000 | 50 to 60 | 40 to 100 | 510 to 2,920 | 200 to 280 |
| Five records of another namespace, without a cursor | 20 to 50 | 40 to 70 | 360 to 1,840 | 220 to 1,150 |
| The 40,000 creations | 18,930 | 20,220 | 37,260 | 35,440 |

An earlier pair of runs with 100,000 creations in 8,192 shards, beside a compiler, took 118 and 167 s of CPU. A cursor has at most 24 bytes.

**Open.** A poll still asks every shard. While a gateway's routes are stale, the affected shards are read separately, each up to `limit` positions.
