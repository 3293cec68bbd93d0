# Runtime settings and shutdown of a node

All figures are from `bench session --rate 3000 --batch-setup` against three nodes on 8 vCPUs, on a
guest that other work kept at a load average of about 100.

## CPU share in a local cluster

Nodes on one machine each start a scheduler and a worker pool for all its CPUs unless told otherwise.
`gitfleet cluster` gives each an equal share, at least 2. Three alternating runs of 10 s:

| `--cpus` | Server CPU per operation |
| --- | --- |
| 3 (the share) | 824, 732, 799 µs |
| 8 | 927, 800, 819 µs |

The share won each pair, by 2% to 11%, which is about the spread between runs. The flag sets both
`GOMAXPROCS` and the worker count, and the two effects were not separated.

## Garbage collection

A node's live heap is only about 16 MB at this load, so Go's default collects several times a
second. CPU per operation was too noisy to compare settings (700 to 854 µs for one of them), so the
table gives shares of a 10 s profile of one node, from one run each.

| Setting | Collections in the run | Mark and sweep | Stack growth | Resident memory |
| --- | --- | --- | --- | --- |
| `GOGC=100` | 50 | 2.8% | 4.3% | 66 MB |
| 200 with a 16 MB ballast (chosen) | 11 | about 1% | 1.5% | 121 MB |
| `GOGC=800` | 5 | under 1% | 1.4% | 192 MB |

Marking was expected to be the cost, but stack growth was larger. Each collection shrinks goroutine
stacks, which then grow again. A higher setting gains little more and lets garbage grow the process
further. With the chosen one, a 600 MB push raised the nodes' peak memory by 4 to 17 MB.

## Shutdown

The first version handed over leadership and called `http.Server.Shutdown`. It passed a rolling
restart with small commands, but had two gaps.

- A git command is two or three requests, and `Shutdown` closes the connection between them. A
  stopping node now fails `/readyz` but serves for `--shutdown-delay`. A command that pauses longer
  between its requests still fails, so the runbook takes the node out of the load balancer first.
- A shallow clone through one node streams a derived pack that only another node has. Restarting that
  node aborted a slow clone with an unexpected EOF. Readers now copy such a pack at once, whatever the
  client's speed, and a stopping node waits until no copy runs. The first two versions of the test
  passed without the fix; it failed only once the tip was scattered over 2,000 ranges of the stored
  pack. A crash of the builder during the copy still aborts the clone.
