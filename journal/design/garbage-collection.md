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
