# Forced recovery

## Problem

Force-recover continues a shard from a survivor's log, which may lack a committed suffix. The suffix's
log indexes and sequence numbers then occur again, and other shards still rely on what it did. The
fault harness had no such fault, and its one test lost nothing. Two wrong answers were reported: a
fetch returned another repository's pack, and deleting a parent destroyed its fork.

## Audit

| Keyed by an index or `seq` | Finding | Change |
| --- | --- | --- |
| Extent ids: chunk cache, hot packs, open index files, `Pull` of an existing file | Wrong pack if id and size repeat | The stage's random nonce is in the id |
| Attempts | A gateway's cached base above the new log hid the attempt's record, so Resolve said "not applied" | Such a base is refused |
| Event cursors, open streams | Events were skipped silently | A cursor names the epoch of its effect |
| Raft index and term | A returning replica kept its dropped entries as committed and never caught up | The term jumps, and the replica detects the conflict |
| Databases | A checkpoint skipped, and a snapshot reused, by `seq` alone | Both compare effect ids; a checkpoint rewinds the file |
| Layers, deltas, resident actors, recent pushes, shared fetches | Already keyed by the random effect id | A lost layer is a 409 instead of 503 for ever |
| Derived clones | Keyed by the packs that they are built from | None |
| Cached refs | Filled only from the replica's own applied state, and dropped when that is replaced | None |
| Repository and token ids | Random | None |

## Unique identifiers

| Option | Verdict |
| --- | --- |
| Jump indexes and sequence numbers by a constant | Two survivors that never met choose the same numbers. The log, the journal and the feed also rely on consecutive numbers |
| Flush every cache at a recovery | A node that is cut off misses the order, and cursors are held by clients |
| Randomness in each identifier | Chosen. Extent ids had eight bytes for an ordinal below 3, so no format changed |

The recovery has to be noticed by whichever replica leads next, also after a crash. A flag in memory
does not survive that, and a log entry cannot be written when the survivors are a majority and only
elect. The term reaches every later leader in both cases, so the recovery moves it to a random new
**epoch**. A leader whose catalog has an older epoch commits the new one before anything else.

## Pins

A dropped pin came after the survivor's last entry. It therefore names the version that its parent has
at the recovery, or a later one that is lost anyway. One version per repository has to be kept, and
only if the repository changes: its first effect or deletion adds an ordinary pin that the recovery
holds. The command that begins an epoch costs O(1), and extents, pruning and release needed no change.

| Option | Verdict |
| --- | --- |
| Refuse writes until all pins are back | One unavailable shard would stop the recovered one |
| Suspend all collection | Needs a branch in every collector, and keeps every version instead of one |
| Recreate a dropped parent as a deleted record | Fails for two dropped forks in a row, because nobody knows the first one's id |
| A fork whose parent is gone pins its ancestors itself | Chosen. At first only the periodic check of pins released these, which took over 80 s in the harness. The fork's record now lists them |

The last option needs a second phase. A shard may release a dropped fork's pin only when every other
recovered shard has had its forks claim theirs.

Each recovered shard makes every shard read its whole catalog, 512 records at a time. That cost was
not measured at scale. A claim waits for a pending fork, whose pin may be dropped while its version is
not recorded yet.

## Found on the way

- A survivor can have the entry that publishes a pack without the pack. No replica was then complete,
  and the shard kept one voter for ever. Such an extent is now marked as lost.
- A namespace revocation is in every shard, so any shard that was not recovered can restore it.
- The first regression test for extent ids passed on 0b2bdf3. The chunk cache's key includes the size,
  and compression made the sizes differ by a few bytes. It fails with compression off.

## Checking

Treating every write of the dropped period as "unknown" would also excuse a write that reappears, and
any stale read in that period. The harness instead stops the writes while it kills the survivor, and
kills the other two replicas 3 s apart, so that no other shard loses anything. The checker then runs
unchanged on both branches of the history. One such fault makes it report a broken fork on 0b2bdf3, and
with the planted bug `skip-pin-claims`.

The first checker was wrong about requests that span the recovery: a fetch or a REST commit may name a
commit that was advertised before it and dropped by it. Only such a commit is excused.

## Not solved

- A fork of a dropped version works for as long as its layers are cached, and accepts pushes meanwhile.
- A database that is ahead in a dropped history cannot be rewound once it has pruned the recovered
  version. Another replica supplies that version, or [the catalog advances to the database](../bugs/database-ahead-of-log.md#the-catalog-advances-to-the-database).
- The pin of a dropped fork on a parent in an intact shard is left to the periodic check, which visits
  32 pins every 30 s. That delays only the collection of the parent.
