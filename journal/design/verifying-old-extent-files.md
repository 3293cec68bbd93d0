# Old extent files are verified against their records, and old tokens end with their cluster

## Extent files

**Invariant:** a file has format version 3 only if its content is that of the extent that it names.

- **Problem:** [two swapped files of equal size](../bugs/swapped-extent-files.md) from before cluster version 4 were served for each other. A repair copied the wrong one, and 06eae7c gave that copy the right id.
  So an id proves nothing for an old extent, and nothing tells which extents are old.
- **What else reads, moves or discards the files:** repair and replica moves copy them, the collection retires them, the scrub reads them, and backups and other nodes' caches read them through any replica.
- **Design:** A file that an upload or a worker creates at cluster version 5 has format 3 at once, so a push pays nothing. So has a repair's copy whose digest equals that of its source's verified file, for one more call. Every other file is *unverified*. One background task for each node takes them in turn:
  1. If a replica has a verified file, its digest decides. That needs no hashing.
  2. Otherwise the candidates are the different files of the replicas. A pack must match an index: every entry's header, and the hash of every whole object.
  3. An inline index is part of the record. An index file must hold a commit or tag that a ref names, or that a later verified pack depends on.
  4. If no pack matches, the node's other unverified files of that size join the candidates, and so do those that the task has [replaced](../bugs/migration-discarded-last-copy.md). That repairs a single node, and a swap on every replica.
  5. Exactly one combination must remain. Otherwise nothing changes, the node logs a warning, and it tries again at growing intervals of up to an hour.
- **Resumption:** the format of each file is the progress. A pack of format 2 becomes 3 by a change of one byte. An index, which workers map, or a file of format 1 is rewritten and renamed, because a power loss could tear an appended id, and the file may be the only copy.

| Rejected | Why |
|---|---|
| Add the id to each old file | It confirms whatever the name is |
| A majority of the replicas | Repairs have spread the wrong file to two of three |
| A cursor for each shard | A repair can copy a wrong file behind the cursor, and a new replica would hash everything again |
| A digest in the catalog | It needs a new command and a leader, and the same check to compute it |
| Mark a file that fails as damaged, and let the repair replace it | One mistake in the check would make all three copies unreadable. The chosen design replaces a file only with one that passed |

- **Limits:** Deltas are inflated but not applied, because their bases can be in other shards. Two packs that differ only there both match, and then neither is verified if the replicas differ.
  A pack that is swapped together with its index file on every replica is reported but not repaired, because it looks like garbage. A file is served until its turn comes, and another node can cache it meanwhile.
- **Tests:** `test/upgrade/swapped_files_test.go` swaps packs, indexes or both on one, two or all nodes, and kills the cluster three times during the migration. `TestUpgrade_afterCleanStopAndAfterCrash` requires that every file of every release gets verified.

## Namespace tokens

**Invariant:** a cluster that started at cluster version 4 or later accepts only the namespace tokens that it issued.

- **Problem:** a token from before version 4 names no cluster. One that was revoked after a backup worked again in a cluster that was restored with the old secret.
- **Rejected:** refusing all such tokens at version 5. After a full stop from 5c1499f, the version rises within seconds, so a fleet would be locked out before it could renew them. A grace period needs a deadline, and a restore would start it again.
- **Decision:** they keep working in the upgraded cluster, which has their revocations, and expire within a year. A new cluster cannot have issued one, and refuses it. The cluster id says which kind a cluster is, because every release and every recovery keeps it.
- **Wrong guess:** that the release of `init` decides the kind. A current command line can initialize nodes of 5c1499f, as the tests do, so the initial cluster version decides.
- **Limit:** a second cluster that an earlier release created with the same secret accepts these tokens, with or without a restore, until they expire or its secret is rotated.
