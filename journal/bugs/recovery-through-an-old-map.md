# A forced recovery through a node with an old map banned a running node

## Problem

Node n3 joined while n2 was down. Then n0 and n1 were lost, and n2 was started, as the manual says. `force-recover --lost n0,n1`
through n2 succeeded. It banned n3, which was running, and rolled every shard back to the old disk of n2: 8 of 8 new repositories got 404.

A recovery admits the members of the newest map that the survey can fetch, and the survey asks the members of its own map.
All of those were lost. n3 called n2 every second, but only the caller of that exchange adopted a newer map.

## Fix

- A node that is called by one with a newer map fetches that map.
- The placement leader calls the members that its map lists as down. So does a node that reaches neither that leader nor a seed.
  Before, a returning node whose seeds and peers were all lost never rejoined.
- A command that gives data up waits until its node has run for three of those rounds, about 3 s.

The last step is a timeout, so it is no proof: a node cannot await one that it has never heard of. With the later member paused, the command still banned it.

## The operator states the number of survivors

Only the operator knows which machines exist, so `force-recover` now requires `--survivors COUNT`, and changes nothing if its survey finds fewer.
More are accepted, because replacements join as soon as shard 0 has a leader, and then the map is current anyway.
`TestForceRecover_throughANodeWithAnOldMapBansNoUnreachableMember` gets the refusal, and then recovers every push through the later member.

| Option | Verdict |
| --- | --- |
| The names of the survivors | As exact, but impractical with hundreds of nodes |
| Refuse through a node that has had no placement leader since its start | After a power loss that is every node, and a partitioned node has an old map without a restart |
| Require the count only while shard 0 has no leader | The command would change its syntax during the emergency |

`recreate-shard` at first had no count, because the manual runs it after `force-recover`. Nothing enforced that order. Through a node with an old map and no replicas, it started a shard empty and
banned the unreachable member that had the data. It now takes `--survivors`, and requires it while shard 0 has no leader. Unlike for `force-recover`, that is the rare case.
Test: `TestRecreateShard_throughANodeWithAnOldMapBansNoUnreachableMember`.

## Other faults of the command

| Fault | Cause | Fix |
| --- | --- | --- |
| With replacements already running, it failed after 20 s, and advised to name them as lost | They joined once shard 0 had a leader. Each later survey awaited them, but asked only the nodes of the first | Each survey asks the survivors of the current map, also a named node that has rejoined on an empty disk |
| The client gave up after 20 s, before the command's own error or its list of unreadable repositories | The default timeout for a response header | It waits for as long as the node answers probes, also in `recreate-shard` |
| A repeated command never replaced the cached maps | That step ran last, and only in the command that had reopened shard 0 | It runs once shard 0 has a leader, in each command after such a record |
| It refused a node that ran on an empty disk, although only its former disk had a pack | Only a leaderless shard counted as waiting | So does a shard whose leader lacks a pack |

## A killed node was reported as unknown

`TestForceRecover_restoresShardsFromOneSurvivor` failed in 1 of 37 runs, and its first half in 1 of 150. The status directly after
the kill had 3 unknown shards instead of 3 leaderless ones, because one killed node counted as `unknown`. Only a refused dial shows that a node has
stopped. A process that is ending resets a dial that it has accepted, and calls get that error until the backoff allows the next dial.
A listener that does this reproduces the state. The observer now opens one plain TCP connection, for at most 100 ms, after any other failure.
