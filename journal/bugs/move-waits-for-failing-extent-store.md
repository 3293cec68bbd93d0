# A move waits for a node that cannot store extents, even if it drains

What this entry leaves open has since been [fixed](../design/failing-disks.md), and its probes and their tests are replaced.

- **Found by** two independent model-run tests of the [drain of such a node](drain-of-failing-extent-store.md).
- **Symptom:** The `blobs` directory of a node is immutable. Its drain does not end if a second node drains too, or if a node joined shortly before. The drain of a healthy node can block as well. Nothing is lost, and the moves end once the node is stopped and removed.
- **Cause:** A running move replaces a healthy replica and keeps the failing one in its target. `listRequiredCopies` requires every voter of the target to be a copy, and `drainShard` does not change a moving shard.
- **Not fixed:** Omitting the failing node would let the move remove a healthy copy and leave two. Replacing it during the move is not enough with two draining voters, because the map does not show which of them fails. Neither was built: the risk to the number of copies exceeds a delay that stopping the node ends.
- **Test:** `TestService_drainsAFailingNodeThatARunningMoveKeeps`, expected to fail.
