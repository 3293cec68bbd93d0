# A merge of a large file is refused although nothing was reverted

- **Found by** an independent model-run test of the landing fixes.
- **Symptom:** A replayed commit changed a file above 4 MiB, and the branch changed it again. Two kinds of merge are then refused as reapplying an undone change: one that regenerates a binary, and a clean merge with a sibling branch that has its own copy of the commit and a later edit of the text. 5c1499f accepts both.
- **Cause:** A regression of the [fix for large texts](revert-undone-in-unmergeable-file.md). `mergeBlobs` does not read a large blob, so a binary counts as a text. It then takes the whole version of the other side as restored.
- **Open:** No fix was attempted. The binary needs a read of its first bytes, and the text a merge beyond `diff.MaxTextBytes`. The earlier fix stays, because an undone revert is worse than a refusal.
- **Test:** `TestLandingTrialMerge/binary` and `/sibling`, expected to fail.
