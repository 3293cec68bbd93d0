# A new user's trial of the manual

Someone who had read only the README and `docs/` ran three trials on 373ca51. All nodes and clients shared four busy cores, so the durations are no benchmark.

| Trial | Result |
| --- | --- |
| The example harness, 200 tasks at 200 commits of Flask | 101 tasks failed on an old submodule. With the fix below, all 200 were graded in 39 s |
| SIGKILL of the grader after 80 grades, and a restart through the proxy | 120 further grades, none missed or repeated. A kill before the cursor is stored would repeat one |
| 200 restricted forks, half through the proxy, each with a rollout from its workspace | 4,000 checks of hidden history, tags, workspaces, commit ranges, diffs, `raw`, archives and labels |
| Git LFS: push, fork, clone through the proxy, `lfs=true`, a hidden object and a missing one | As documented |
| Three TLS nodes with 8,192 shards: `init`, a fourth node, maintenance, drain and removal | As documented. None of 292 concurrent creations failed or was lost |
| Backup, restore, the loss of two nodes, `force-recover`, salvage and replacement | As documented. The restored refs matched, and a clone passed `git fsck` |
| A new read-only endpoint with a query parameter, in both clients | Its Go and Python tests passed without a correction |

The first run of the 4,000 checks had 468 differences from git 2.39. There were three causes: `compare` lists a rename as two files, the hunk headers of `diff` have no function names, and the script compared
abbreviated ids of different lengths. The manual now states the first two. With `--no-renames`, `--full-index` and git's function names removed, a second run had no difference.

## Problems and fixes

| Problem | Fix |
| --- | --- |
| The example harness cloned every submodule, and an unlisted one from its origin. `repo import` had not named it, because only old commits have it | The harness clones only listed submodules, which also keeps their later history hidden |
| Git in the example's sandboxes could not trust a private certificate authority | The harness passes `SSL_CERT_FILE` to git |
| An `http` URL of a TLS node gave only "400 Bad Request without a gitfleet error body" | Both clients quote the body, which is "this port expects HTTPS" |
| Without a quorum, `gitfleet remove` reported only "connection refused" from the last URL | The Go client adds the last response of a node. The Python client still reports only its last attempt |
| `gitfleet status` printed 100 shards after the recovery command | It prints 10 |
| `repo diff --stat` showed a rename as an addition and a deletion of 0 lines, and printed the control characters of paths | It names the other path, and replaces those characters |
| A client that disconnected from a feed could count in `gitfleet_proxy_failures_total` | It no longer does |
| The manual omitted which addresses `init` takes, git's variable for a certificate authority, and the file for Python tests | One sentence each |

## Not covered

The nodes ran without systemd, zones or a load balancer. No bucket, upgrade, rotation of the secret or `recreate-shard` was tried. The Python client was installed with
`--no-build-isolation` over the packages of `.ci/install-python`, so pip's download of its dependencies is untested.
