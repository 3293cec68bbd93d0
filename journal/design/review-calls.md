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

A blob is compressed, so a range costs the inflation up to its end. An LFS object is stored in plain parts, and a range skips those before it.

## Import mirrors

Fetching into a mirror and importing that would need its `HEAD`, pruning and credentials kept right. Instead each import is a new clone with `--reference`,
so the mirror can only affect the size of the transfer. A first guess that an amended commit would transfer nearly nothing was wrong: Git sends its changed files again.

## Stages and capacity

The slow fork of the trial was the 17th of a chain, which is when the parent is flattened, and nothing recorded that. There are now stages for it and for
derived results, and content requests carry their stages from the worker and the owner in a header. `Server-Timing` is left out of challenges and refusals.

Counting repositories reads one row for each namespace in each led shard. The status call also decides whether a node is down, so it waits 100 ms for the count
and otherwise reports the previous one. Under-replication needs every node's answer, so only the placement leader computes its metric, every 30 s.
