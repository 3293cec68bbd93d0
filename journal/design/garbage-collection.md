# Garbage collection

## Problem

A secret or a large file that was pushed by mistake stayed readable until the repository and all its forks were deleted.
A collector must keep an unreachable object for a day, and must never remove one that a push, a fork or a delta still needs.

## How long an object has been unreachable

| Option | Verdict |
| --- | --- |
| The age of its pack, as in git | An old commit would be removed right after the forced push that drops it |
| The ref events | They are bounded in count and bytes, not in time |
| A list of dropped tips | It grows with each forced push |
| The repository pins its own version | Chosen. It is one row in the catalog, and pins already keep a version readable |

The first write that may leave garbage sets this mark. A day later, the collection keeps what was reachable at the mark, what
was stored after it, and what a ref has named since. Later garbage gets the next mark, so it stays for one to two days.

## Inherited objects

A list of hidden ids would cost every lookup. Copying all reachable objects would end the sharing of a large baseline.
A fork of one commit already has a restricted lineage, so `prune: now` restricts the lineage to one commit, and copies the rest.

A deleted ancestor is not rewritten, because its forks are on other shards and name its versions. Its descendants copy
what they reach instead. At first only a single descendant did. Now each of n copies if n such copies are at most four fifths of the
ancestor. That needs no coordination, and the last descendant gets the old rule. Each decision walks the fork's history, so there are none
above 128 forks, and above 16 they are repeated only when the number of forks has halved.

The rule does not reduce an ancestor of which several forks reach a large part. That needs a new version of the deleted repository with
the union of what they reach, and a move of every fork to it. It was not built.

The descendant then releases its parent. It first freezes its lineage, so that a flattening cannot bring a released layer back.
Then it pins the layers that it still reads, waits until three replicas have the new lineage, and removes the old pin.

## Erasing the bytes

Two places kept pruned bytes without a bound. A log that grew slowly kept them in its last file, and a busy one in its recycled files. And the
derived pack of an older commit shared the spool of the pruned commit's derived pack, for as long as anybody cloned it.

| Place | Option | Verdict |
| --- | --- | --- |
| Log | Overwrite each segment before it is recycled | It doubles the writes of every push |
| Log | Replace all files | Chosen: every 15 minutes, and when an immediate collection is applied. The latter also checkpoints every group, so it runs at most once a minute |
| Cache | Name the files to remove | The owner does not know the derived packs, one-off spools and hot packs of other nodes |
| Cache | Empty every cache | Any tenant could slow all the others |
| Cache | Shorten the retention of unused files from 3 minutes to 1, on every node | Chosen. A derived pack also no longer shares a spool with objects of packs that it does not depend on |

## Concurrent pushes

A collection reads one version and blocks no write. Whichever commits second checks the other. The collection checks that
the refs and the newer packs have all their links and delta bases, and starts again if not. A pack that was validated before
a collection is checked in the same way, and its push is refused.

`TestHost_collectionsMatchModel` interleaves pushes, forks, compactions, flattenings and collections. It found four bugs
that the example tests had missed:

- A ref named garbage and left it again during a collection, and that garbage lost its retention.
- A retained pack kept its `IsConnected` flag after the collection had removed objects that it names.
- A rewritten pack kept a delta whose base was hidden. A later flattening dropped that base, which lost a reachable object.
- A late push had a tag of a tag that the new restriction hid.

## Measurements

`prune: now` on git's own repository (8 branches, 331 MB, 426,000 objects). Three nodes shared four CPUs of a busy machine,
and each case ran once. In the last three, a clone then passed `git fsck --connectivity-only`.

| Case | Removed | Seconds |
| --- | --- | --- |
| No garbage | | 0.09 |
| A deleted branch with a small file | 3 objects | 0.09 |
| A deleted branch with a 1 GB file | 1,000 MB | 0.10 |
| A fork deletes two inherited branches | Copies 7 MB | 0.44 |
| Three branches of the first push are deleted, so its pack is rewritten | 10,658 objects | 9.8 |
| The only fork of a purged parent is rewound to v2.20.0 | 163,453 objects, 212 MB | 4.2 |

A chain of 150 steps replaced a 1.5 MB file by a forced push, forked, and purged the parent. Forks took 4.6 ms at the median
and at most 29 ms. After 80 s the namespace used 1.5 MB of the 225 MB that were pushed, and the cache directory was empty.

A purged copy of git/git with 100 forks at different old commits cost 9 s of CPU for their 100 decisions, which share one
[change table](restricted-forks.md). None copied. With all but the two oldest forks deleted, the namespace went from 346 MB to 72 MB.

## The behavior in release 0.5

### The prune

The REST request is `POST REPO/gc` with `{"prune": "now"}`. It is safe to repeat, and pushes and fetches continue while it runs. It rewrites the
repository's packs from the oldest one with an unreachable object, so its duration grows with their size.
If it removes the fork point, that moves to its newest remaining first-parent ancestor. Without one, `diff` and `compare` need a `base`.

| Field of the response | Meaning |
|---|---|
| `removed_objects`, `removed_bytes` | What was taken out of the packs that the repository reads. A repetition with the same `Idempotency-Key` also counts an interrupted request, for 24 hours |
| `size_bytes` | The size of the repository's own packs afterwards |
| `retaining_forks` | The number of live or restorable forks, at any depth, that **may** have objects which this or an earlier collection removed. It is 20,000 if there are more forks than that, if a shard does not answer within 30 seconds, or if purges keep changing their ancestry during the count |
| `retaining_fork_names` | The first 1,000 live forks that keep a version with such objects on disk, and that your token may list. It is absent if there are none |
| `retaining_deleted_forks` | The same for restorable forks, each with its `name` and `id` |

A fork keeps the version of its parent that it started from, and those from which it has merged, even if the merge had a conflict.

`retaining_forks` can be too high, but from cluster version 5 it is never too low. The prune searches no fork, so it counts each one that stores
objects of its own, including kept tags, and the forks of that one. After a [restore](../../docs/backup.md), it also counts the related forks whose parent is gone, and all such forks from before
cluster version 5. So 0 means that no fork has a removed object. For any other number, the search gives the exact answer.
To find such forks, a prune asks every shard. A shard reads all its records for that if it has a restored fork, or if the pruned repository was restored.

### When the bytes leave the disks

The nodes remove the bytes in the background, whether they are busy or idle:

| Location | After `--prune now` | After the daily collection, or the purge of a repository |
|---|---|---|
| Pack files | Within a minute | Within a minute |
| Databases | At a checkpoint, which starts within a minute | At the next checkpoint, within about 5 minutes |
| The log | When every shard of the node has had that checkpoint | Within about 20 minutes |
| Cache files, on every node | About a minute after their last use | About 3 minutes after their last use |

The last column also applies to the databases and logs of a deleted ancestor, and to a database version that a purged fork had kept.
A node that is down removes the bytes when it has returned and caught up, and one that is sending a snapshot of the shard when that ends. The disk blocks are freed, not overwritten, and the feed still lists the ids.

### Objects that a fork inherits

A fork cannot change what it shares with a live ancestor, so the daily collection leaves inherited objects alone.
`--prune now` hides the unreachable ones. It restricts the fork to the history of one inherited commit, and copies the other
reachable objects and all refs into the fork. That history stays shared, and the hidden objects are not counted in the response.

### Deleted ancestors

A deleted repository keeps only the versions that its forks inherit, once its restore window has ended. Each of those forks then
copies what it can reach, if that saves space, and the ancestor is freed when no fork reads it any more.

The unreachable objects that a fork can read keep their day, counted from the moment at which they were inherited. So an ancestor that
consists mostly of those is freed a day or two later. Objects that are [hidden](../../docs/repositories.md#hiding-later-history) from the fork cause no delay.

A fork decides this by assuming that all the forks copy as much as it would. It copies if that frees at least 256 KiB and a fifth of the
ancestor. For example, 20 forks that each reach 10 MB of a deleted 1 GB repository free it. Two forks that each reach 600 MB keep sharing it
until one of them is deleted. `--prune now` on a fork copies any amount, provided that the ancestor has at most 16 forks.

An ancestor stays whole while it has more than 128 forks, and while a fork inherits it through a repository that is not deleted.

So a chain that keeps forking and deleting its parent stores its reachable history, its recent unreachable objects, and a bounded number of older layers.

### Limits

- A push that relies on an unreachable object can be refused if that object is collected meanwhile. Push again.
- If pushes make unreachable objects reachable again during three attempts, the request fails with 503.
- An unreachable object that a ref names again, and then leaves again, gets a new day, also in later forks. A fork that cannot tell which objects a
  recent ancestor has named keeps all inherited ones until its own day ends. That happens if the ancestor's feed has [dropped an event](../../docs/limits.md), or if it
  has copied ancestors that named over 256 older objects, and for a day after its restore from a backup. Expired events, flattenings and restores from before cluster version 4 can end the new day early.
- Deltas whose base is removed are stored whole. If those that the repository has not inherited would exceed `max_bytes`, the request fails with 413; raise the limit.
- A prune that hides or removes inherited objects counts every existing fork of the repository as retaining. One that removes
  objects from a pack with inherited copies counts every fork from before that copy.
- The daily collection of a repository starts with its first forced push or ref deletion at cluster version 3. Use `--prune now` for
  older garbage.
