# Conditions were checked only before the proposal

Independent model-run tests saw pushes commit after a revocation or beyond a lowered `max_bytes`, and a namespace deletion purge a
repository that had just been protected. Another entry could commit between the owner's check and its own entry.

From cluster version 4 the catalog checks these when it applies an entry: the token of a push, creation, fork, update, deletion,
restore or idempotency record; the quota and unused key of a push; and the protection in a namespace deletion.
The token of a running collection is still checked only at its start. Tests: `TestApply_checksConditionsThatChangedAfterTheProposal` and
`TestPreparedPush_isStoppedByARevocationOrALowerQuota`.
The cost is up to two token ids in an entry for each request, and one repetition of a batch that has become stale.

A purge that lost a race with a deletion got 404; it now ends the restore window (`TestPurge_endsTheRestoreWindowOfAConcurrentDeletion`).
Setting and clearing `read_only` turned a repository token's `deny_force_push` into a real protection; the two are now tracked separately
(`TestNamespaceDeletion_ignoresOnlyTheProtectionsOfRepositoryTokens`).
