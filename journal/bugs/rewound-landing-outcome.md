# A new landing gets an unknown outcome if its branch is rewound during the push

Superseded by [push stamps](../design/push-stamps.md).

- **Found by** an independent model-run test of client histories.
- **Cause:** Events do not name the source of a landing. Without its in-memory record, the owner takes any update of the branch by the token for a possible original.
- **What failed:** Each event got a CRC-32 of the source commits of each push, and an update with another hash counted as no original.
  An independent model-run test then landed the copy of a landing that [had left no event](resent-landing-without-event.md), after a restart and a rewind. That is worse than an unknown outcome, so the fix was undone.
- **Test:** `TestPush_newLandingSucceedsIfItsBranchIsRewoundMeanwhile` is an expected failure.
