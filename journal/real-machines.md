# Bottlenecks on separate machines

[docs/scale.md](../docs/scale.md) has the method and the current figures.

## A burst stalled while the parent received pushes

On 100 nodes, with 30 pushes/s to 60 branches of the parent, forks slowed from 230/s to 45/s, and the
burst was unfinished after three minutes. Each push creates a snapshot, each node requested it separately,
and each request replayed the parent's log in one worker. The owner wrote 8.8 GB of RPCs in 40 s, and the
worker's 64 MB send queue filled, which also failed other shards' checkpoints.

Nodes now choose the replica by the snapshot's sequence number, and it caches the export. The next burst
took 14.7 s, but it had 10 pushes/s, so the two runs do not isolate the change.

An export still replays the log and contains the whole layer, so the replicas wrote 1.9 GB. Sending only
the effects since a snapshot that the node already has should remove most of that. It was not tried.

The same stall blocked `/metrics`: each scrape took the worker's mutex and then waited for its own timeout,
and 679 queued. The timeout now starts before the mutex is taken. No test covers concurrent scrapes.

## Too few workers for the active repositories

Four workers kept about 1,800 actors, and each node owned 2,960 sessions. Activations rose to 190/s a node,
worker CPU reached 0.67 cores a node, and the slowest machines refused requests. Loading actors was 26% of
a worker's profile. With `--workers 12` nothing was evicted and worker CPU was 0.42 cores. A 20 s trial with
1,200 sessions a node had shown none of this. The default is still one worker a core, because more workers
were not measured on a small working set.

## Latency

The first guess was that clones delayed small packets in the tunnel. A baseline of 64 files removed 98% of
the clone bytes, but push p50 only fell from 186 to 125 ms, and a TCP connect still took 10 ms at p50 and
78 ms at p99. The packet rate seems to matter more. Nodes write 5.8 transport batches for an operation, those
to workers included, and system calls are 35% of a node's profile.

One of 60 generator machines could not sustain its rate and raised the merged push p99 from 0.63 to 6.6 s.
Later runs excluded it.

## Idle CPU

An idle node with 48 replicas used 3.8% of a core, 1.2% of it in workers. Checking one database a minute on each
replica, instead of one every 10 s, brought the workers to 0.3% with 64 replicas. A pass over a shard of
12,500 repositories now takes 9 days. The node process still uses 2.2 to 2.6%.

## The load generator

- A failed first scrape made it count a node's CPU time since the node's start. The first successful scrape
  is now the reference.
- Every generator scraped every node every 2 s. The period now grows with the node count.
