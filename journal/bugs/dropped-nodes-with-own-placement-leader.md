# Dropped nodes that have removed the survivor keep serving

Superseded by [banned disks](../design/banned-disks.md).

- **Found by** an independent model-run test of the [epoch of a forced removal](forced-removal-revives-dropped-history.md).
- **Symptom:** Two dropped nodes returned with their data, against the procedure, and removed the dead survivor while the nodes that had joined it were paused.
  60 s after those resumed, the two still served the dropped history. Restarting both together converged, and lost no push of the recovered history.
- **Cause:** A node asks its seeds for a map only if its report fails, and the two have a placement leader of their own.
- **Open:** No fix was implemented. Every placement leader would have to poll its seeds, and so would also adopt the [map of a lost recovery](map-of-lost-recovery.md) without a restart.
- **Test:** `TestService_adoptsTheRecoveredMapOfASeedBesideItsOwnLeader` is the expected failure. A node that leads its own shard 0 stands in for the two after the removal.
