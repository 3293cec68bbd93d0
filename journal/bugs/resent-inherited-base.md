# A revert in a restricted fork used its quota, or blocked its writes

Found by an independent model-run test of the write path. A restricted fork edits an inherited file of 24 MiB and reverts that, so git sends the original blob again,
as a delta on the edit. A compaction keeps such a copy, because the inherited one may be hidden, and hid the inherited one. The edit's base was then only in a
later pack, so it was stored whole. That was charged to the quota, or failed every compaction until the backlog refused all writes with 503.

**Invariant:** a compaction never stores an object whole because of a later copy of its base. `selectResentBases` finds the inherited bases with such a copy,
and the merge omits the copy instead. A push can use only a visible base, so those are visible by inference, but the omission discards data. It
therefore checks that the fork's root reaches each. Flattenings and collections choose among all visible copies, and were not affected.

Cost: one pass over the entries of the merged packs, in restricted forks only.

Test: `TestHost_Compact_keepsAnInheritedBaseThatARevertHasSentAgain`.
