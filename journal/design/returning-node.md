# A node that returns after its repair

## The problem

A node that was down for three minutes kept 0 of its 204,385 databases. It spent 70 s removing them, and then copied 141,903 of
the same names again. Its old replicas were leaderless voters, so it reported their shards as waiting, the planner did not count
those moves, and 30 ran at once. Each had 8 connections, and the node ran out of descriptors.

## The invariant

A base is the files of a shard without a catalog and without Raft state. It is no copy. A file of it becomes part of a replica
only after all of it has been read and found to be what the leader's catalog names. Every other file is removed.

| What else touches a base | Why it is safe |
|---|---|
| A snapshot | A database must be intact, and have the catalog's effect id at its sequence number. Its checksums depend on the repository's id. Unlisted databases are removed |
| Catching up from the first log entry | The first checkpoint removes all databases, because the log has every effect |
| Packs | Each is hidden until a pull has checked its id, size and checksums. The scan retires the unlisted ones |
| A purge or a collection | The two rows above remove the file. A base that is not used goes when the planner clears `Former`, or after 10 minutes |
| A forced recovery | A replica of an earlier epoch leaves no base, because it may have pruned a version that is pinned again |
| A restart | It forgets which packs were hidden. They then count like those of any restarted replica, which reads and the scrub check |

## The design

A repair records the dead node in the shard's record, as `Former`. When that node is live again, it destroys its replica as
before, with the leader's confirmation, but leaves the files where they are. The planner gives it those shards before any other,
for as long as that improves the balance, and clears the field of the rest. Only holders report a shard as waiting.

If the planner returns a shard before the node has destroyed its replica, that replica rejoins as a learner with its old log.
This was always possible, and the stale-disk rule covers it.

| Option | Result |
|---|---|
| Compare a checksum of the leader's file | Replicas checkpoint at different times, so equal databases have different bytes: one has an effect in its journal, another in its tables. The effect id names the history exactly |
| Move bases to a directory of their own | It needs a rename for each kept file and a second cleanup. Files without a catalog already existed, after an interrupted snapshot |
| Let the node report its bases | The planner would start other moves before the first report, and each report would list thousands of shards |
| Keep the old replicas running | They campaign, and keep the catalog rows of purged repositories |
| Cancel running repairs when the node returns | The budget bounds them, and they are the faster way to a third copy |
