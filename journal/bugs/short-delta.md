# A delta of 2 bytes made a repository unclonable

Found by an independent model-run test of Git clients. A push encoded the empty blob as a delta without instructions. Git refuses deltas below 4 bytes, and every clone reused the stored entry.

A push with such a delta is now refused. A fetch sends every empty object whole, which repairs existing repositories and covers padded deltas, which git accepts and go-git does not.

Test: `TestServe_sendsNoDeltaWithoutInstructions`.
