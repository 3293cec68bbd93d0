# Moves beside a full disk

## Problem

A node with less than 512 MiB free stops copying packs. Each change of voters waited until every answering voter
had every pack, so drains, repairs and rebalancing stalled in each shard of that node, and those moves held all
move slots. If another node then died, 25% of large pushes got 503, because they needed the full one.

## Changes

| Change | What it gains by itself |
| --- | --- |
| The guard ignores an incomplete voter whose disk is full, if a majority is complete | Drains and repairs finish |
| A node reports a full disk, and the planner moves its replicas away | Three copies return without an operator |
| A learner counts as one of the two holders of a new pack. The guard precedes its removal too | Large pushes work as soon as a replacement is added, not only after its snapshot |
| A promotion that restores the third voter skips the guard | A returning node votes before it has copied the packs that it missed |
| A move holds no slot while its shard has no leader or waits for a replica that is down, and none on its senders while its receiver is down or full | Other shards are repaired meanwhile |
| For 6 s after its disk fills, an owner answers `Unavailable` instead of `Overloaded` | The gateway holds writes until leadership has moved. Before, they got 429 for about 0.1 to 1 s |

Reports of waiting shards only lift the limit on moves. Letting them postpone a move was rejected, because a wrong
report would then prevent a repair.

The planner balances counts, so a disk that is too small for its share receives replicas again and fills again. It
waits for the grace period first, and twice as long after each repetition. Planning by bytes would be the real fix.

## Measurement

Five nodes with 80 shards on a busy guest, under `faultload --rate 80` through three of them. One node's data was
on a 1,400 MiB tmpfs, which another process filled to the last byte; 5 s later a second node was killed.

The full node's 49 replicas had moved 4 s after the disk was full, and no request of 12,419 failed. Three copies were
back 31 to 36 s after the kill, of which 30 s is the grace period. Replicas returned 30 s after the space was freed.
The repositories were small, so these times contain almost no copying.

In the first run the full node exited within a second. Destroying a replica wrote to the catalog, and Pebble ends
the process if a write fails. Below 32 MiB only the files are now removed, and the rows later.
