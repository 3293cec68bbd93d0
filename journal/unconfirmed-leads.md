# Leads that have no reproduction yet

Independent model-run tests of commit fffb84b and later ones reported these. None has a script, and none lost an acknowledged write.

| Observation | Seen |
| --- | --- |
| A node exited without a message around a pause of 1 s. [One possible cause](lost-fatal-message.md) of the silence is fixed | Once |
| Restarted or lagging replicas log a damaged or missing database without a disk fault | By three tests, without an effect on clients. [One cause](false-report-of-damaged-database.md) is fixed |
| Files of three repositories remained 80 s after everything was purged. Orphaned pins are suspected: `reconcilePins` checks 32 for each shard every 30 s | In 1 of 5 runs after `recreate-shard`, and in 2 runs after interrupted restores |
| Behind a proxy, a refused push becomes 504, so an import is not retried under overload | Only by reading. The 504 is [deliberate](resent-pushes.md#http-proxies): a refusing gateway cannot ask the owner for an earlier copy |

The upgrade test still has no scenario for the mark of a deferred append or for method 163, and does not assert the effect of method 43.
Unit tests cover the version condition of the first and the effect of the last.
