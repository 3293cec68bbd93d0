# Leads that have no reproduction yet

Independent model-run tests of commit fffb84b and later ones reported these. None has a script, and none lost an acknowledged write.

| Observation | Seen |
| --- | --- |
| A node exited without a message around a pause of 1 s. [One possible cause](lost-fatal-message.md) of the silence is fixed | Once |
| Restarted or lagging replicas log a damaged or missing database without a disk fault | By three tests, without an effect on clients. [One cause](false-report-of-damaged-database.md) is fixed |
| Files of three repositories remained 80 s after everything was purged. Orphaned pins are suspected, of which [one cause](orphaned-pins-of-purged-chain.md) is fixed: `reconcilePins` checks 32 for each shard every 30 s | In 1 of 5 runs after `recreate-shard`, and in 2 runs after interrupted restores |
| Behind a proxy, a refused push becomes 504, so an import is not retried under overload | Only by reading. The 504 is [deliberate](../design/resent-pushes.md#http-proxies): a refusing gateway cannot ask the owner for an earlier copy |
| With injected disk errors, 18 requests got 500 with `mkdir …/tmp: file exists`. `os.MkdirAll` probably reports that when its `stat` fails | In one run |
| Two pushes to restored forks got 504 as possible copies | In one run |
| A cancelled checkpoint's worker may rename an old database over an installed snapshot | Only by reading, and a second reading contradicts it: `worker.Call` returns only after the response or the worker's exit, its caller holds the database's lock, and the installation takes all those locks |
| A large push or a prune of a busy repository may repeatedly lose its unpinned version | Not reproduced beside 861 small pushes with `--checkpoint-bytes=1MiB`: 41 of 41 pushes of 20 MiB succeeded, and 7 of 10 prunes; the other 3 were refused for disk space. Long waits for a worker were not tried |
| A shard outage of about a minute may make a backup partial | In one run an outage of 50 s gave a complete backup. By reading, one that ends between a repository's last attempt and the next listing omits it; the backup is then `partial` and names it |
| If `--restore-window` is shortened between two deletions of one name, the newer window ends first, and a restore may return the older repository | Only by reading. [The same effect of disk pressure](restore-of-earlier-holder.md) is fixed |
| `compare` with the empty tree as its base gets 404 | In one test of clients |
| Workers reached 119 MiB on a chain of 22 forks whose flattening was refused | Once, without cgroups |
| An upgrade beside a paused node of 0b2bdf3 left six shards leaderless for a while | Once |

Two leads were reproduced, and the answers are right:

| Observation | Explanation |
| --- | --- |
| Forced shallow pushes get "shallow update not allowed" during continuous prunes | Another forced push had made the clone's commit unreachable, and a prune removed it. It got 404 after 37 of 37 such refusals. With three shallow pushers it was readable after 1 of 51, probably because another had pushed it again. On separate branches, 285 of 285 pushes succeeded. Stock git gives the same answer after `gc --prune=now` |
| The mirror push of dulwich 1.2.17 reports failures for `.have` | dulwich asks to delete every advertised name that it lacks. Stock git with alternates refuses that too ("funny refname"), and both update the branches. dulwich also pushes `HEAD`, which only gitfleet refuses, so an atomic mirror push fails with or without `.have` lines |

[The upgrade test's gaps](../measurements/upgrade-test-coverage.md) are listed separately.
