# One check of the LFS pointers that a write adds

## Problem

An independent model-run test of Git LFS found five wrong results with one cause: "stored" stood in for "reachable".

| Place | Shortcut | Result |
|---|---|---|
| `findDanglingPointer` | It scanned the new packs, and excused every stored blob | A push added a dangling pointer if an unreachable commit had the blob. By reading, so did a push without a pack |
| The same scan | It read a pushed pack that the landing would not store | A squash with nothing to merge got 409 |
| `listMissingLFSObjects` | It skipped the commits that the target stored | A merge left objects behind, and `main` could not be cloned |
| `canShareLFSObjects` | A second walk, of the branches, in a lineage that was not yet validated | A merge from the parent got 500 for good |

## Invariant

A write **adds** a pointer if one of its final targets reaches the blob, and no ref did before. With `require_lfs_objects`, no write adds a pointer
to a missing object. A merge copies the objects that its **branch** gains.

The check runs in `decideTargets`, which pushes, batch packs, landings, series of landings and shared merges all pass. Their four checks are deleted.
Stored packs may now have dangling pointers that no ref reaches. Collections and `CanRestrictTo` never relied on their absence.

## Options

None of the rejected ones was built.

| Option | Result |
|---|---|
| Scan the pack, and walk only if that finds a dangling pointer or the pack lacks the tip | Rejected, although the design review proposed it. A new commit can have an unreachable parent, and a new tree an unreachable blob |
| Always walk with every ref excluded | Exact, but a push would look up 100,000 refs |
| **Test ever smaller supersets** | Chosen. The first walk excludes the old values and the default branch, and ends after about 20 ms. Only a dangling pointer or that limit leads to the walk with all refs. Only a dangling pointer in a stored blob leads to the walk of all history. A push that has most of the repository's objects reads the small blobs first, as before |
| Let the target's actor list the objects that a merge lacks | It would save the dry run of some merges, but an owner of release 0.5 ignores the request, so both paths would have to exist |

A repository without LFS entries and without the setting pays one loop over its packs.

## Cost

Microseconds of `Prepare` for each of 96 one-file commits, in batches of 16, with `require_lfs_objects`. These are three alternating runs of a temporary benchmark on a busy machine.

| Write | Before | After |
|---|---|---|
| Push, directory of 100 files | 80, 53, 69 | 68, 86, 78 |
| Push, directory of 7,000 files | 1,218, 1,386, 1,330 | 1,313, 1,002, 1,156 |
| Landing by merge, 100 files | 161, 140, 185 | 309, 276, 269 |
| Landing by merge, 7,000 files | 5,945, 6,027, 6,182 | 8,029, 8,650, 9,313 |

A pushed commit's difference is already in its index. A landing's trees are read again, which costs 35 to 100% more.

## Protections and a prune

A protection is the promise that an object will still be there when the push arrives. A prune has to erase a secret at once. Both cannot hold.

| Option | Result |
|---|---|
| Report the protected objects | The secret stays readable for a day, and each upload batch renews that |
| Override protections only with `require_lfs_objects` | Safe, because the push is rejected. Other repositories still need the report, which is a new field |
| Override those of objects whose pointer the prune removes | An upload whose push was rejected could not be erased |
| **Remove the object, and keep its protection** | Chosen. A pointer to a missing object with a running protection is rejected in every repository. git-lfs uploads the object again with the next push |

The price is that a push whose upload preceded a prune has to be repeated. A prune overrides protections only at cluster version 6, because an earlier owner would accept that push.
