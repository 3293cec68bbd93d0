# What each cluster version added to the stored formats

[Formats](../../docs/formats.md) has the present keys, which are generated from the code. These tables name the first cluster version that writes each addition. "Any" marks what the releases that do not know it ignore.

## Files

| Format | Form | Since |
|---|---|---|
| Raft log | A record that repeats an entry with commit index 0 is a copy of that entry | Any |
| | A tombstone may name a commit of a later recovery epoch, beyond its last entry | Any |
| Placement map and its updates | Key `kr` has the expiry of each retired key | 3 |
| | Key `rq` has the idempotency records of cluster operations, and `ec` the term of a commit for each recovered shard | 4 |
| `placement/cached-map` | Key `rq` has the idempotency records that await a placement leader | 4 |
| | Key `rc` has the node's [recovery records](../../journal/design/banned-disks.md). The file `recoveries` in the data directory is a second copy | 5 |
| `banned` | This text file keeps a node from opening its data directory | 5 |
| `repos/incoming-SHARD/` | The databases of a snapshot, or their page deltas, until it is installed | Any |
| Pack index | A bound of each tree's height, which is 0 if it is unknown | Any |

## Repository databases and effects

| Part | Form | Since |
|---|---|---|
| Pack record | It may have an inline index beside an extent | 2 |
| Row extent | Its key `r` names the repository, as does `repo` in a chunk request. Its bytes are under `r` beside the effect in the log, and then in table `chunks` | 2 |
| Row of `chunks` | 64 KiB and a CRC-32C that covers extent id and offset. Its id is the sequence number, the position (8 bits) and the chunk index (16 bits). Pages are 16 KiB | 2 |
| Journal | Its limit is 256 KiB instead of 64 KiB | 5 |
| Appended pages | Bytes 72 to 80 of the file are the offset of a map that locates every page. The journal follows that map. See `repodb/pagemap` | 3 |
| Row of `versions` | It may end with the `added_seq` ranges of its packs | Any |
| Row 0 of `events` | The oldest cursor and the oldest recent version, if a database keeps fewer events or versions than their counts allow | 3 |
| Negative row of `events` | A sequence number, and the object that a deleted or forced ref named until then | 4 |
| Effect | Its tuple is followed by its pushers and forced updates, which an event record has under the key `a`. It says whether its collection is immediate. A copied ref can remove an entry | 3 |
| | The first effect of a restricted fork has copied refs. Before 06eae7c it had ref changes | Any |
| Replayed commit | It has a `landed-from` header for its source and, if that was a copy, one for the first original. `landed-tree` has its tree | 3 |

## Catalog rows and commands

The constants of `shard/catalog` list every table with its key and its value. A **record** is the row of a repository, which contains its
**state**. A **change** is the part of a command that describes an effect.

| Subject | Form | Since |
|---|---|---|
| Attempts | A result size of 2^32 - 1 in row `a` marks an applied attempt whose result was dropped. The row also keeps the counts of a requested collection, which are key `c` of its commit | 4 |
| | Row `a` keeps at least 32 records instead of 1,280 | 5 |
| Audit log | Key `au` of a command is its record, and table `A` holds the records by namespace and sequence number. Row `S` is the seal, which key `as` raises, and row `R` the reservation, which key `ar` raises. Table `Q` has the bytes of the records whose key `c` names a repository. Table `B` has the last expired record of each namespace, and `K` marks audited revocations of kept tokens | 5 |
| Cloned tips | Command `ct` adds to a repository's row of table `j`, which key `C` of its record announces | 3 |
| Conditions | Key `tk` of a command lists the tokens that must not be revoked. Key `sp` spares a protected repository, and `uw` a written one. Key `m` of a commit is the quota that it was checked against | 4 |
| Deletion | A record can have the phase `Restorable`. Tables `o` and `w` index those by name and by size | 3 |
| | Key `SP` of a record has the protections that a repository token chose. Restoring a fork requests a review of its lineage, and the limit of those reviews counts forks instead of pins | 4 |
| | Row `X` has the repositories that the last expiry deleted. Only 06eae7c reads it, and an expiry of version 5 removes it | 4 |
| Extents | Row `V` marks that table `d` indexes the retired extents. Table `c` holds unfinished work, which command `cl` continues. An extent can be marked as lost | 2 |
| | Command `ul` clears the mark of a lost extent | 3 |
| Feeds | Table `e` is a shard's outbox. Tables `f` and `g` hold the feeds, `h` the last event of each source shard, and row `F` the positions | 3 |
| | Table `h` has a row for each earlier epoch of a source shard, and a row of `g` outlasts its feed's events. Key `fd` of a command and table `D` have the positions that were acknowledged to a shard, and table `G` the last position of each epoch | 4 |
| | Keys `y` and `l` of a feed event are its type and labels, and key `d` of a row of `f` has its events encoded. Row `O` has the last index in `e` that exceeded its log index. Key `fr` of a command has the limits of the feeds, and `fk` can accompany an operation | 5 |
| | Table `z` has the last event's sequence number of each recently purged repository. Key `EC` of a record counts its effects since that event. Key `c` of a feed event is that count before it, and key `e` its epoch | 4 |
| Forks | Key `F` of a state is the fork point, which its first effect sets. An update pin is a row of table `p` whose key ends with a sequence number. The fork's first pin lists it, and a lineage can then name one repository twice | 3 |
| | Key `FB` of a state lists the default branches that updates replaced before its first effect | 4 |
| | Table `p` also has a row for each garbage mark and each version that an import pins. The holder's id is in shard 0, and its fifth byte is the kind | 5 |
| | Key `RO` of a record or a pin has the id of the first repository in its chain of forks | 5 |
| | Key `A` of a record may have an id whose last 12 bytes are zero. It marks a fork that has released a restored ancestor | Any |
| Garbage collection | A record has a garbage mark, the range of its collected versions and a frozen lineage, and a pin can be direct. Table `m` holds the due work, which commands `hr`, `hz`, `hf` and `hc` change. Key `R` of a change marks a deleted or forced ref, and key `R` of a state is the first such effect | 3 |
| | Command `hm` adds a garbage mark. Key `g` of the collected versions lists their gaps. Key `T` of a change and `CT` of a record list the former ref targets of ancestors that left the lineage, and the time of the last restore | 4 |
| | Key `r` of a collection and `RI` of a record have a sample of the removed objects, which only 06eae7c wrote and used | 4 |
| Idempotency records | Key `t` names the repository token, and key `x` has the request's `X-Gitfleet-Repository-Id`. Table `y` has the bytes of each token's records. The record of a commit has neither message nor author | 4 |
| Usage | Table `U` has the counters of each namespace, for the records up to the id in row `W`. Key `FU` of a record has the size of its files | 5 |
| Namespace deletion | Command `dn` continues a job, whose progress is in table `N`. Key `LI` of a record is the log index at which it became live | 5 |
| Revocations | Key `m` of a revocation includes the token's family | 5 |
| Labels | They are a key of the record, and table `l` indexes them | 3 |
| Landings | A push result has the outcome of each under the key `l`. That value is also the idempotency record of a merge | 3 |
| | Key `d` of a landing has the tree and times of a REST commit | 4 |
| Quota | Key `B` of a record sums the `B` of its changes, which are the copied bytes | 3 |
| | Key `C` of a change and `R` of a record hold the bytes of copied refs. Keys `S` and `SR` say that the copied bytes include no refs. Command `qc` exempts the copies that were made at version 2 | 4 |
| Recovery | Row `E` has the epoch and the progress. A record lists each epoch's first sequence number, and extra pinned ancestors | 2 |
| | Command `hl` sets key `X` of a record, which is a layer that a forced recovery dropped | 4 |
| [Resent pushes](../../docs/git.md#resent-pushes) | Key `ps` of a command lists decided pushes, and in entries of 06eae7c also advertisements. Table `P` says whether a token has pushed to an earlier repository of a name, and has its tag. Table `L` has the records of landings and rejections, which key `fl` lists and `pushdedup.Record` explains. Under the zero repository id, it has those of `pushdedup.Push.ComputeTagKey`. Both kinds of rows expire after a day. Table `Y` has the bytes of each repository token's rows in `L` | 4 |
| Restore from a backup | Command `im` builds a repository in the phase `Importing`. Table `I` holds the running imports, and `J` the versions that they pin. Key `O` of a record names the backed-up version | 3 |
| | In table `J`, the key of a second version with the same sequence number ends with its effect id. A restored pin gets a lineage when its fork merges from it | 4 |
| Restore windows | An expiry extends a window beyond that of the previous holder of the name. Key `rw` of a command is -1 for a deletion that has no window and is no purge | 6 |
| Usage of records | Table `Q` also counts each audit record under an id that is derived from its namespace | 6 |
| Settings | Key `LM` of a state, an update, a pin and a commit is `landing`: 1 is `merge`, 2 is `rebase`, and none acts as `merge` | 5 |
| | Key `AD` of a state or a pin marks the default branch (1) and the object format (2) as not yet chosen. Keys `DB` and `OF` of a change then set them | 5 |
| | Key `LF` of a state, an update, a pin and a commit is `require_lfs_objects`: 1 is on and 2 is off. In a change, it turns an unset one on | 5 |
| LFS | Flag 4 of a pack index says that blob records may have a tag: 1 or 2 for an uncompressed [part of an LFS object](../../journal/design/lfs.md), and otherwise the end of a protection | 5 |
| | A command with key `uw` also deletes a repository whose effects have no ref event, such as LFS uploads. A prune keeps a running protection without its object | 6 |
| Time | Key `te` of a command is the distance from its time down to the lower bound of the cluster's time | 5 |
| Tokens | Table `k` lists the tokens that a repository token obtained. A namespace token's family id, which is its id with the last byte inverted, is revoked like a token. A row of table `t` is 1 if the revocation kept the derived tokens | 3 |
| | Table `k` also lists the `push_repos` of a repository token, under its family id. Table `C` counts the forks of a token with `max_forks`, and `H` marks each fork as counted or refunded. Key `FC` of a pending fork has its limits, and `MF` gives its token the default limit | 5 |
| | Key `TK` of a record names the signing key of its first token | 4 |
