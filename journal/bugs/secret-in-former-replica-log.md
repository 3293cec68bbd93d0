# A former replica kept a pruned secret in its log

- **Found by** an independent model-run test of replication, without any fault.
- **Symptom:** A shard moved to a new node, and a secret was pruned. The current replicas erased it after 5 s, and the former one after 1,061 s.
- **Cause:** Only the application of a prune and a snapshot requested an erasure of the log. A destroyed replica sees neither.
- **Invariant:** A node's log has entries of a shard for more than a few minutes only while the node applies that shard's prunes.
- **Fix:** `ForgetReplica` requests an erasure. A node whose log still has such records at its start requests it again, a minute later.
- **Test:** `TestErasure_followsTheRemovalOfAReplica`. It keeps another group busy, because an idle log shrinks anyway.
- **Cost:** While shards move away from a node, it checkpoints all its groups once a minute.
