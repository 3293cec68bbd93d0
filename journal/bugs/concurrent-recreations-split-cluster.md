# Concurrent `recreate-shard` commands split the cluster

- **Found by** an independent model-run check of the [fix for bans of healthy disks](bans-of-healthy-disks.md), which had caused it. No release has it.
- **Symptom:** Two nodes remained, and the command ran through both at once, as behind a load balancer. From then on each refused the other with
  "has joined another recovery of this cluster", and every repetition failed.
- **Cause:** Each node first stored the ban of its own former disk. That record does not list it as a member, which `isReplacement` took for proof of an abandoned recovery.
  A third node without such a record would have relayed both.
- **Invariant:** Two members whose records ban neither of them merge their records.
- **Fix:** The ban of a peer's former disk counts as such proof only if the peer's records also ban this node.
- **Test:** `TestService_AdoptRecoveries_mergesTheBansOfFormerDisks`.
- **Cost:** A replacement that was running when the abandoned recovery named it is no longer ignored by a node that this recovery admits, which is one
  that reuses a survivor's name. That needs an operator who has left the replacement running, against the manual.
