# A landing was refused although it removed the restored change

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the gateway and landing fixes.
- **Symptom:** The author had also edited the next line, and got "possibly reapplies".
- **Cause:** Adjacent lines conflict in the [trial merge](merged-original.md), and a conflict counted as a retained change.
- **Fix:** For the pushed commit, a conflicting region counts as reverted if it has the new lines of the revert and none of its old ones. After the revert of a pure insertion, the region must not have grown, since an added line may be an edit of a restored one.
- **Test:** The cases `neighbor`, `retained` and `reworded` of `TestLanding/parts`.
