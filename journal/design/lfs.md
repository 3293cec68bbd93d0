# Git LFS objects as pack entries

## Problem

One LFS pointer in a task's repository made `git clone` fail, and removing the pointers changes the commit ids. Other hosts keep LFS
objects in a second store, and have lost them in forks or shown them to anyone who knew an id. Here an object has to follow a repository
through forks, restricted forks, updates from the parent, compaction, flattening, collection, restore, backup, salvage, repair and failover.

## Invariant

An LFS object is a list of entries, its parts, in an ordinary pack, and **a pointer blob links to the parts as a tree links to a blob**. So:

1. Whatever copies, merges, inherits, counts or repairs packs does the same for LFS objects, without knowing of them.
2. An object is visible if it has a copy after the restricted layers, or if the root of the restriction reaches a pointer to it.
3. A visible object stays visible for as long as a pointer blob to it does, or a protection of it lasts.
4. No Git client can name or receive a part. `odb.Store.Find`, the links of a pushed pack and its delta bases do not find one, and a
   pack that has one is never marked connected, which is what lets a fetch take a pack without a walk.

The id of a part is a hash of the LFS id and the part's index, with a prefix that no Git object has. A field of the index record that only trees
used marks the entry. Its data is not compressed, so a download is a range of an extent. A part has 256 MiB, because an index stores sizes in 32 bits.

A protection is an empty entry whose mark is its end, by the owner's estimate of the cluster's clock, and whose id is the object's id masked with
that time. A collection therefore reads protections from the indexes alone. Writing one is an effect like a push, so it and the check
of `require_lfs_objects` are ordered against a collection by the sequence number. A collection that finds, when it commits, that a
newer pack points to or protects an object that it would remove is discarded.

## Options

| Option | Result |
|---|---|
| One extent and one catalog row for each object, kept by the reference table | Rejected. 100,000 small objects are 100,000 files on each replica. A lookup asks the shard of every ancestor. Flattening, collection of deleted ancestors, backup and salvage each need new code |
| A second list of packs in each layer | Rejected. An effect retires one range of packs and a stage has four extents, so every rewrite would have had to be written twice |
| Real blobs and a tree, named by hidden refs | Rejected. Each byte is hashed twice and framed by zlib, restricted layers contribute no refs, and 100,000 refs stay in an actor's memory |
| **Marked entries in the same packs** | Chosen. Backup, salvage, repair, scrub, quota, compaction, flattening and forks needed no change |

The price is that a collection rewrites every pack from the oldest one with garbage, LFS objects included.

## The hole in rule 2

A restricted fork can commit a pointer to a hidden object once `require_lfs_objects` is off. That grants nothing, because the root does not reach
the commit. But three operations install a new root above an old one, and the new root would reach it:

| Operation | What it does instead |
|---|---|
| A restricted fork of a restricted fork | It is refused if its history has a later pointer to an object that the parent cannot read |
| An update from the parent that shares its layers | It copies the commits and the visible objects |
| A collection that restricts the inherited layers | It keeps no ancestor, and copies what it reaches |

The first two treat absent and hidden objects alike, so the refusal reveals nothing. Rejecting such a pointer at the push would have been
simpler, but either tells hidden from absent objects, or forbids pointers to other servers. A list of all earlier roots in the lineage would avoid the refusal, but has to survive flattening and restores.

A later attempt to end the first refusal compared three more designs on paper. The refusal remains a known issue.

| Design | Why not |
|---|---|
| Refuse only if the object is hidden | The answer would confirm a guess of a hidden file's content |
| Keep the old root, and copy the later history | A fork is one effect with at most an inline pack, so it would need a stage, and a time that grows with that history |
| Store an entry that denies each such object | Collections, flattenings, updates from the parent, further restricted forks and salvages would each have to keep it. One that forgets reveals the object |

## What the model test found

The set of objects that a root reaches is cached for the cluster, under a key of the packs up to the root's. An LFS object can be in a later pack
than its pointer, so two forks of one commit shared a set that was right for only one. 3 of the first 8 histories lost an object or failed a
collection's proof. The key now covers every pack with an LFS entry.

## The client

A first version left credentials out of the actions, because git-lfs knows those of the remote. With a token in the URL, it then sent a
whole object of 600 MB, got 401, and sent it again. An action now has the token in a header of its own.

git-lfs treats 422 to an upload as success, and does not repeat a batch after 503 or 504. So a wrong hash gets 400, and each transient failure 429.

An upload below 4 MiB a second is replicated only after its last byte, which for several GB can outlast the 30 s of git-lfs. A test expected that
disconnect to discard the upload, and passed without a fix: the server does not cancel a write when its client leaves, so the object is stored. A real timeout of git-lfs was not tried.

## Measurements

One run each. The first two ran on a quiet 32-core machine, with the servers on 12 cores and client TLS.

| Benchmark | Result |
|---|---|
| `bench lfs-objects` | 100,000 uploads of 1 KB took under 25 s. A fork of that repository has a median of 5.1 ms, and one of an empty repository 5.2 ms |
| `bench lfs-burst --nodes 12 --rate 3000` | 1,000 downloads of 256 MiB took 87 s. The caches received 10.1 times the object's size, which includes the sessions' baselines, for 9 nodes without a replica |
| The sessions beside it | **A miss.** The p99 of a push rose from 14 to 197 ms, and that of a fork from 17 to 260 ms |
| `bench lfs-transfers --bytes 200000000 --rounds 2`, on 4 shared cores | An upload took 1.6 and 1.9 s, and a push of the same bytes 1.6 and 1.9 s. A node grew by 9 MiB. A download took 0.85 CPU seconds per GB, and Go's TLS from memory 0.76 |

[A later entry](busy-neighbours.md) has the causes of that miss, and their fixes.

The run with 1 GiB is in [Performance](../../docs/performance.md#feeds-lfs-and-backups). One with 20 GiB did not finish within its timeout of 95 s. With d173a7a4, git-lfs later uploaded
an object of 20 GiB, almost all zeros, to a single node over plain HTTP in 139 s. Its download took 36 s and had the right hash, and the node process peaked at 127 MiB. That size has not run with three copies.
