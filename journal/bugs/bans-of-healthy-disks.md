# Two ways in which a healthy disk was banned

Both were **found by** an independent model-run test of the operator's procedures. **Invariant:** only a disk that the operator has given up is banned.

## A replacement from an abandoned recovery

- **Symptom:** A machine had joined a recovered cluster under a lost node's name. The operator returned to the old disks, and that machine restarted. Both live nodes wrote `banned`.
- **Cause:** A record admits its members by name, so the live nodes took that machine for their own member and obeyed its record.
- **Fix:** A peer is ignored if it lacks one of this node's records, and has another of which it is no member. It can only have copied
  that one onto an empty disk, so it is not the disk that was admitted. A disk id in the records would do the same, but needs a new format, and old records lack it.
- **Test:** `TestService_AdoptRecoveries_ignoresAReplacementFromAnAbandonedRecovery`.

## A crash during `recreate-shard`

- **Symptom:** A holder of the lost shard crashed between the survey and its copy of the record, and restarted as banned.
- **Cause:** The command bans the former disk of each holder, and admits only the running process. A restart changes the process. `force-recover` had the same window for a named node on an empty disk.
- **Fix:** Each such node first stores a record of its own, which no other node has until then. Every later record admits it by name.
- **Wrong guess:** The report proposed to admit the holders that were never lost. The map does not say whether a holder's earlier disk had the shard, so that would admit such a disk.
- **Test:** `TestService_BanDisks_neverBansTheDiskOfARunningNodeThatRestarts`.
- **Cost:** One more record for each running holder. `recreate-shard` needs every running node upgraded.
