# Node health

## Problem

At 0b2bdf3 a node was healthy if its process answered pings. With its data directory frozen, its clones and large
pushes never answered, 8% of the clones through other nodes stalled for 20 s, and it could be neither drained nor
removed. With its workers stopped, no push to its repositories answered in 150 s. `/readyz` said 200 in both cases.

## What a faulty node does

| Option | Verdict |
| --- | --- |
| A deadline on every call, short enough to hide the fault | Not built. A legitimate fetch plan or upload takes minutes, and a goroutine in a blocked system call ignores its context |
| Each component checks a health flag | Not built. It leaves the calls that are already blocked, and every new handler must remember it |
| The transport refuses every call and closes its connections once | Chosen. Callers already handle a closed connection and `unavailable`, so the node looks dead to all of them at once. Raft messages continue, so it still hands over. It costs one atomic load a call |

The first plan exempted the placement calls from the refusal. None needs it: a node that refuses `describe` is shown
as down, which is right, and the refusal carries the reason. One caller did need a change. The check for a duplicate
node name took any failed `describe` for an absent process, although a faulty node still votes. The same check also
took its own caller's cancellation for absence, which let a duplicate evict the real node once in a test.

## When a node is faulty

An absolute limit on the probe would take every node out of service when a shared disk or a burst slows them all.
So a stall is compared with the peers' longest stalls of the last 5 s. A node becomes faulty only on a stall in
progress, and recovers only when its own window is clear. With one window for both, the node whose window
expires last after a common stall would find itself alone.

With all five disks capped at 10 IOPS, probes took 0.25 to 2.25 s on four nodes. The fifth had a second loop
device below its data, reached 3 s, and was unready for 5 s. A factor of 8 would have avoided that, but would take
6 s to detect a real hang when peers report 0.75 s, so it stays 4. In that run the Raft rule, which is absolute at 1.5 s,
was crossed by every node in turn, and reads failed with "not the serving leader". [soak.md](../measurements/soak.md) has the change that followed.

## Workers

A ping timeout alone cannot tell a hung worker from one at low priority on a full machine. The thread states in
`/proc` can, and are read only while a ping is unanswered. With 60 busy loops on 2 cores, no worker was killed.

Killing and replacing is not enough when every replacement hangs too: each answers one ping first, so the node would
look healthy while it served almost nothing. Two generations of young workers that hang count as one continuing stall.

A test that stopped every child of the node 50 times a second once stopped the node for good. The likely cause is a
child between `vfork` and `exec`, which blocks the parent's thread and so its next garbage collection. Avoiding that
needs a separate process that spawns workers. The node then looks paused, which is handled, so the test now stops
only children that have executed.

## Two faults that only a second test found

**A faulty node became live once it was empty.** Its replica peers decide a node's liveness, and its own report does
if it has none. So a node with hung workers was emptied, counted as live, and was assigned replicas that it refused.
`gitfleet status` hid that, because it lists a node that does not answer as down, and the harness stopped looking at the
first moment with three copies. The report now carries the fault.

**A node that can only dial, or only be dialed.** Frames use a connection of either direction, so Raft can work while
every stream fails. With its dials blocked, a node stayed ready for the two minutes of the test and answered 503.

| Option | Verdict |
| --- | --- |
| Ask the node to dial back for each stream | Serves only the peers to which it already has a connection |
| Dial its own advertised address | Passes no firewall |
| Dial itself through a relay, once a second | Chosen. Two handshakes on each of two relays; their CPU time was not measured. Unready after 2.8 to 3.6 s |

The same test showed a race: after a timeout a node discarded the connection that its peer had opened, even one opened
just now. The peer never dialed again, since that connection answered its pings. It is now kept, and used if a new dial fails.

## Hedging

A hedge after a fixed delay would build every large derived clone twice, and would send a burst of clones past
the cache peers to the three holders, exactly when they are busiest. A read therefore asks its source for its
stall, and hedges only on that evidence. Its gain is bounded by the 2 s between that evidence and the refusal. The
main job did not show it: no read was hedged in the runs below, with four baselines in warm caches.

## Deadlines

A context with a timeout for each call costs a timer and several allocations. Each connection instead has one timer
that visits its outstanding calls every 2 s. `BenchmarkCall` on one core of a busy machine, alternately, with all the
transport changes of this entry and of [link-failures.md](link-failures.md):

| Callers | Before, µs a call | After | Allocations |
| --- | --- | --- | --- |
| 1 | 23.0, 23.0, 21.0 | 20.7, 22.7, 22.5 | 8 and 8 |
| 64 | 2.78, 2.85, 3.01 | 3.05, 2.81, 2.73 | 6 and 6 |

## Results

[measurements.md](../measurements/measurements.md#partial-failures) has the figures on five machines. A wrong guess: a frozen
disk was expected to stall small pushes to that node's repositories until it handed over. It does not, because the
two followers commit without the leader's copy. On one machine at 500 operations/s the slowest took 0.3 s. With reads and writes
both throttled to 2 bytes/s and the node's files evicted from the page cache, it was unready after 2.9 s, the slowest
request took 2.8 s, and none failed.

## Shared symptoms

The rules above fenced whole clusters. When new connections failed everywhere, every node's self-dial stalled, the limit of 30 s
applied regardless of the peers, and each fault closed connections that could not be replaced.

| Rule | Change |
| --- | --- |
| A fault after 30 s in any case | Deleted. Most replica peers must answer and be healthy |
| Five random peers at each tick | The replica peers. Repeated random samples eventually draw a healthy majority from an unhealthy cluster |
| A fault closes the connections | It answers the running calls with an error and closes only streams |
| Self-dial once a second | After a failed or slow dial between connected nodes, four peers dial the node and each other. The node is at fault only if most of the latter succeed |
| A fault ends 5 s after its stall | It ends with the stall, unless it began within 5 s of the previous one. The 5 s kept a demoted voter out, so a second failure in that time needed an operator |

Deleting the connection probe altogether was considered. Streams would then have to run over frame connections, and a gateway without
a connection would still not reach the node. The price of probing on demand is time: a node whose inbound connections hang is unready
after 6.3 s instead of 3.6 s.

Five nodes under load on four cores of a busy machine, two runs each, with faults of up to 35 s. No node became unready during the first three.

| Fault | Until three copies and accepted pushes, s |
| --- | --- |
| Every dial fails | 0.03, 2.7 |
| Every dial is slow | 0.04, 0.7 |
| Every disk stalls | 0.75, 0.8 |
| All nodes pause | 1.5, 1.7 |
| Half of the nodes restart | 0.75, 1.6 |

A cut-off node was unready after 4.5 s. The first test of its status failed, because it repeated `dead` from its cached map for a node
that had returned. The map's liveness now counts only while a placement leader is observed.

## The behavior in release 0.5

### Hung workers

A worker that answers no ping is killed after 0.5 s if stopped, 2 s if blocked, or a minute if runnable
(`gitfleet_worker_hangs_total`). Its calls are repeated in a replacement. A new worker that has not reached `exec` after 2 s is killed too.

### Faulty nodes

A node probes its disk every 0.6 s and watches the replacement of its workers. At its start, and after a dial between it and a connected
node fails, it also tests new connections in both directions. That detects a firewall or a wrong `--advertise`, unless the node is too busy to start its handshakes. The node and its workers also time their reads of databases, and their
writes and syncs of files, whose first 17 s do not count. A wait for any of these is a **stall** (`gitfleet_node_stall_seconds`).

The node is **faulty** (`gitfleet_node_faulty`) once a stall lasts 2.4 s, and four times as long as those of most nodes that share a
shard with it. It recovers when the stall ends, or 5 s later if the fault followed another within 5 s. Meanwhile:

- `/readyz`, Git, REST and calls from peers get 503. Running requests lose their connection after 1 s.
  `/healthz`, `/metrics` and `/v1/cluster` answer.
- Its replicas stop leading and voting, and are rebuilt elsewhere after `--grace-period`.

A node that has recovered keeps its remaining replicas, but receives new ones only if no other node can. That lasts for
`--grace-period`, doubled at each repeat up to an hour, so a disk that keeps stalling does not keep causing moves.

A node that has lost a running peer, and cannot dial the voters that hear it, transfers its leaderships after about 6 s, even if it is not faulty.

A read of immutable data from a node that has stalled for 0.6 s also goes to the next source (`gitfleet_hedged_reads_total`).

### Directories that refuse writes

After an error such as `EIO` or `EROFS`, a node keeps repeating a write in that directory. While that fails, it transfers its leaderships, and the log names the directory.
The request that met the error first can get 503.

After 10 s the placement leader **evicts** the node: it is faulty until the directory works again, so its replicas are rebuilt. One node is evicted at a time, and only if
three others can hold replicas and each of its shards has two other healthy ones. Otherwise it keeps its votes and its clients, and its shards lack a third copy of new data.

### Slow nodes

Under load, each node measures how long messages wait at it (`gitfleet_node_queue_delay_seconds`). If that exceeds 3 ms plus three times the
median of its peers for 2.4 s, it transfers leaderships to replicas with spare capacity (`gitfleet_node_leader_share`). It keeps its votes,
and any shard that has half as many requests as a whole peer, because that would only slow the next node. It gives up shard 0 once its share is below a half.

Once the delay has fallen, the leaderships return within 30 s. If that makes the node slow again, the wait before the next return doubles, up to 5 minutes.

A [proxy](../../docs/proxy.md) follows the leaderships. If the node is still slow without them and refuses clients, `/readyz` gets 503 for 10 s,
doubled at each repeat up to 77 s, while it goes on serving. That ends early if its peers become as slow, or if more than a third of the nodes that share its shards are slow or down.

### Faults that many nodes share

A node leaves service only if others can take over. If every disk stalls, or every new connection fails as in a DNS outage, no node
becomes faulty and established connections stay open. Requests that need the failed resource wait or fail, and the others succeed.
Large pushes, REST content requests and clones of uncached data may need a new connection. The cluster recovers by itself when the fault ends.

A node that reaches no other node becomes unready after about 5 s. Its status lists the others as `unknown`.

### Blocked log output

While standard error is blocked, a node keeps serving and queues its log lines. Beyond 8 MiB it drops lines (`gitfleet_log_dropped_lines_total`).
A stopping node closes its files and ports, and then waits until its queued lines are written. The audit log does not depend on these lines.

If standard error is a file on a full disk, the node queues and drops lines likewise, but exits without waiting.
The file can then have one incomplete line, which the node terminates at its start if it may read the file.

### Failed links

A connection that is silent for 1.2 s is closed, or 2.2 s if its peer was recently slow. That of a transfer is also closed after 9 s in which its bytes do not arrive, even if a proxy acknowledges them.
If the next dial fails, a third node that still reaches the peer **relays** the bytes, with TLS still
end to end. Traffic returns to the direct link within about 10 s of its repair. `gitfleet_transport_relayed_peers` shows
the ends, and `gitfleet_transport_tunnels` the relay. Calls to seeds are not relayed.

A REST content response that loses its link, owner or worker resumes up to twice, unless its bytes have changed.
