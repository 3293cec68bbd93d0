# Leads that have no reproduction yet

Independent model-run tests of commit fffb84b and later ones reported these. None has a script, and none lost an acknowledged write.

| Observation | Seen |
| --- | --- |
| A node exited without a message around a pause of 1 s. [One possible cause](lost-fatal-message.md) of the silence is fixed | Once |
| Restarted or lagging replicas log a damaged or missing database without a disk fault | By three tests, without an effect on clients. [One cause](false-report-of-damaged-database.md) is fixed |
| Files of three repositories remained 80 s after everything was purged. Orphaned pins are suspected: `reconcilePins` checks 32 for each shard every 30 s | In 1 of 5 runs after `recreate-shard`, and in 2 runs after interrupted restores |
| Behind a proxy, a refused push becomes 504, so an import is not retried under overload | Only by reading. The 504 is [deliberate](resent-pushes.md#http-proxies): a refusing gateway cannot ask the owner for an earlier copy |
| With injected disk errors, 18 requests got 500 with `mkdir …/tmp: file exists`. `os.MkdirAll` probably reports that when its `stat` fails | In one run |
| An import whose verification fails may keep its temporary default branch | Only by reading |
| Two pushes to restored forks got 504 as possible copies | In one run |

[The upgrade test's gaps](upgrade-test-coverage.md) are listed separately.
