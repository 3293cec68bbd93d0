# A clean restart logged that the disk had lost acknowledged entries

- **Found by** an independent model-run test of random faults, and reproduced with a scripted Raft test.
- **Cause:** The leader reports the last entry that the replica acknowledged. If it has truncated that entry, it reports term 0, which matches no entry.
- **Fix:** Without the term, only a shorter log is logged as a loss. The replica still begins a new term, because it cannot rule a loss out.
- **Test:** `TestRecovery_reportsNoLossOfAnEntryThatOnlyTheLeaderHasTruncated`.
