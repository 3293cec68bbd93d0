# One tenant could end the restore windows of all others

- **Found by** three independent model-run tests: of limits, of earlier leads and of known bugs.
- **Symptom:** A restore answered 404 a minute after the deletion. The triggers were archive downloads with a read token, one successful push of 480 MiB, label changes, and the rewriting of old packs.
- **Cause:** Any replica below 768 MiB for one sample, or below 1 GiB for a minute, asked its leader to collect the largest deleted repositories. It did not matter whose bytes filled the disk, or whether they were temporary.
- **Invariant:** Only the end of its window, or a purge that a client requests, makes a deleted repository unrestorable. A full disk refuses new data instead.
- **Fix:** The proposer and its call between nodes are deleted. `EndRestoreWindow` stays for purges and old logs. An upgraded leader refuses the call of a follower of release 0.5.
- **What else discards such a record:** `Expire`, at the time in the record, and a purge.
- **Tests:** `TestRestoreWindowDoesNotEndEarlyOnAFullDisk`. The fault `fillDisk` no longer exempts restores from its check.
- **Wrong guess:** An [earlier fix](low-disk-restore-windows.md) only moved the thresholds. No threshold tells a tenant's temporary bytes from a cluster that is too small.
- **Cost:** A full cluster refuses writes until windows end or somebody purges.
