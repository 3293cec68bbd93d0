# How a gateway learns of a new leader

## Problem

[At full size](../measurements/full-size-main-job.md), the median node won 0.45 elections a second and retried 152 calls a second at a former leader, which was usually the slow machine itself.
Each gateway learned of each transfer by a failed call. It then [repeated its first read](second-follower.md), because the term had changed.

60 nodes made only 27 transfers a second, so failed first calls cannot explain 152. [The rule](slow-nodes.md#the-gateways) that asked another replica first after a slow redirect
caused a redirect for every route of that node, moved or not. In one disturbed run below, 1,049 elections caused 14,721.

## Invariant

A route decides only which node is asked first. A wrong one costs a redirect, so nothing here needs to be reliable or ordered.

## Options

| Option | Work at 1,000 nodes | Verdict |
|---|---|---|
| The placement map names the actual leaders | Each change goes to all nodes, through one | Not built. A report takes up to 5 s, which is longer than a route stays unused |
| A new leader tells every node | 1,000 messages for each batch of transfers, and a connection to each node | Not built. Gateways without traffic pay too |
| After a redirect, the gateway asks that node for all its leaders | A failed call and a list for each gateway and step | Not built. Both wait for the slow machine, whose share falls in many steps |
| **Each response to a Git read lists the leaders that its node has seen since the gateway's cursor** | No message. About 10 bytes a call, and 15 for each change from each of three replicas | Chosen |

A node keeps the latest leader and term of each of its replicas, in the order of the changes. Without a change, a response costs one comparison. A list has at most 256 entries, so a new gateway catches up
over some reads. The highest term wins, whichever node reports it.

Followers report too. With 8,192 shards on 1,000 nodes, a node leads 8, so a gateway calls one of a shard's replicas 24 times for each use of its route. By that calculation about one transfer in 25 is still found by a redirect.
A gateway that serves no Git reads learns by redirects, as before. The rule about slow redirects is removed.

## Measurements

A quiet 32-core machine ran `bench slow-node --targets PROGRAM+tls --server-cpus 0-11 --speed 0.4 --sessions 4000 --rate 6000 --check-readiness --warmup 6s --healthy-duration 9s --onset-duration 5s --duration 7s`,
three times in turn. The counts are for all 12 gateways and the 12 s after the slowdown. The host disturbed the first run of the old code.

| | Before | After |
|---|--:|--:|
| Elections | 876; 802; 801 | 862; 695; 758 |
| Calls retried at a node that did not lead | 12,088; 1,350; 1,615 | 47; 83; 92 |
| Repeated reads, which [the other change](second-follower.md) removes | 1,627; 1,434; 1,467 | 26; 17; 17 |
