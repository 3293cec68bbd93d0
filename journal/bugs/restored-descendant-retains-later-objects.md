# A restored descendant retains later objects of its ancestor

- **Found by** an independent model-run review of [an earlier fix](restored-retaining-forks.md#a-flattened-descendant-of-deleted-forks). Release 5c1499f has it only for a parent.
- **Symptom:** A grandchild of a purged fork was restored after its root had received a secret. The root's prune named the grandchild, which could not read the secret, and the pack stayed on disk.
- **Cause:** The restore pinned the current version of each live ancestor, even of one from which the fork had inherited nothing.
- **Fix:** A backup records that the deleted forks pin only the empty version 0 of the ancestor. The restore then pins only that version, so a prune still asks the fork for pushed copies.
- **Test:** `TestRestore_pinsNoLaterVersionOfARootThatWasEmpty`.
- **Cost:** One call of a backup for each pin on a live ancestor of which the fork has no layer.

## Open: a fork that has copies of the ancestor's objects

Such a fork pinned the current version until [it was given the empty one](../design/erased-bytes.md) too.
A collection can tell which objects a version had only while that version is stored, and the inherited one may be gone. Three alternatives were rejected from the code, and none was built:

- **Pin only version 0, and rely on the sample of removed ids.** A full sample takes no ids from a daily collection, and a namespace token asks no fork in another namespace. `retaining_forks` could be 0 while the fork serves the secret, which is worse.
- **Pin only version 0, and count the fork whenever the sample is full.** After one large prune, the count would never return to 0.
- **A pin that counts, but keeps no bytes.** It changes the rule by which extents are deleted, where a mistake loses data.
