# Commit ranges, single labels, cached archives and import mirrors

A trial of a whole agent workflow found that reviewers had to clone, that concurrent graders lost each other's labels, that each archive
cost 0.75 s of CPU, and that a refresh for one new commit downloaded 294 MB.

## Ranges

A page of `commits?base=` must not cost the whole range, and its cursor must stay small. Selecting the range first, as a fetch does, would walk
all of it for every page. Putting the excluded frontier into the cursor would double the state that already has a size limit. Instead the cursor
holds only the base's id, and `revwalk.LazyAncestors` walks from the base down to the generation that is asked about. An old base costs nothing,
and a base that is far ahead costs its distance on each page. Generations make the answer exact. Git's own `BASE..REF` stops by commit times and can
list an ancestor of the base if they are skewed, so the test filters Git's full log.

A base is resolved like any revision, and every ancestor of a visible commit is visible, so neither a range nor a merge base passes a restricted fork's boundary.
`path` limits rename detection as in Git, so it is part of the key of the cached renames.

## Labels

`If-Match` on `PATCH` would make every grader retry. The log entry now carries one key, and the catalog applies it to the current labels and checks their
number then. The idempotency fingerprint has no path values, so the key is added to it; otherwise one key would replay the change of another label.

## Archives

Invariant: an archive's bytes depend only on its tree, prefix and modification time, and the tree is resolved with the caller's visibility before the cache is asked.
The key also has the packs up to the tree's, so a collection or flattening yields a new key, and an unused result expires like a clone's pack.
With `lfs=true` the bytes depend on the repository, so those archives are not cached.

The worker's object cache was the simpler candidate, but it is small, and each exclusive worker would build its own copy. A derived result is built once
for the cluster, lives in the bounded chunk cache, and needed one more kind of `deriveSpec`. If it is unavailable or lost halfway, the worker computes the
remaining bytes, which are the same. The cost is that the first response starts after the build, hence the limit of 512 MiB.

## Ranges of files

A blob is compressed, so a range costs the inflation up to its end. An LFS object is not, and a range reads only its own bytes.

## Import mirrors

Fetching into a mirror and importing that would need its `HEAD`, pruning and credentials kept right. Instead each import is a new clone with `--reference`,
so the mirror can only affect the size of the transfer. A first guess that an amended commit would transfer nearly nothing was wrong: Git sends its changed files again.

With the mirror, a refresh of django for one commit received 314 bytes but still took 10.9 s, of which 10.2 s was the scan of all history for LFS pointers.
Omitting what the destination has would have broken a re-import that adds the LFS objects of old pointers. So the cache lists the tips whose history has
no pointer, which is true of those objects forever, and the scan omits them. The refresh now takes 1.4 s. A source with pointers is still scanned in full.

## Stages and capacity

The slow fork of the trial was the 17th of a chain, which is when the parent is flattened, and nothing recorded that. There are now stages for it and for
derived results, and content requests carry their stages from the worker and the owner in a header. `Server-Timing` is left out of the challenges and refusals of Git requests.
Formatting it takes 0.17 µs and one allocation, against about 1 ms for an operation of the main job. Its effect on the whole job was not measured.

Counting repositories reads one row for each namespace in each led shard. The status call also decides whether a node is down, so it waits 100 ms for the count
and otherwise reports the previous one. Under-replication needs every node's answer, so only the placement leader computes its metric, every 30 s.

## Measurements

These are curl's times for django (280 MiB), with three nodes and the client on four cores of an overloaded machine, so they are only a comparison.

| Call | Time | Server CPU |
|---|--:|--:|
| Archive of 13 MB, computed (3 calls) | 0.81–1.29 s | 1.35 s |
| The same, first call that fills the cache | 1.25 s | 1.58 s |
| The same, cached (5 calls) | 0.09–0.13 s | 0.18 s |
| 100 commits, without a base | 7–11 ms | |
| 100 commits, with the base `stable/4.2.x`, or of `stable/1.4.x` with the base `main` | 10–24 ms | |
| Diff of one file from the merge base with `stable/4.2.x` | 12–46 ms | |
| One label; 100 bytes of a small file | 10–23 ms; 5–8 ms | |

A cached archive still passes through the worker, the owner and the gateway. Handing the gateway the extent, as a clone does, is the likely next gain.

The batch example ran 200 tasks at 20 commits of this project (2,800 files), with a namespace token only. Its grader was killed and restarted, and one rollout was
branched from a saved workspace. All 200 were graded in 300 s, six at a time, with 456 s of CPU in the clients and 41 s in the cluster. The same run on django
was stopped after about 26 tasks in 3 minutes, because the machine was overloaded.
