# Node memory of a push with 50,000 refs

## Problem

A node may grow by 64 MiB during a push. The `refs` dataset grew the owner by up to 134 MiB. Its log
entry had 6.3 MiB, and an allocation profile showed about 15 copies of the updates on the owner: frames
to and from the gateway and the worker, the command, the log buffer and a batch for each follower.

## Options

`bench large --datasets refs`, with the push sent by curl because git needs minutes to prepare it. Each
row includes the ones above it. Growth covers the push and a clone, in three runs.

| Change | Node growth, MiB |
| --- | --- |
| None | 105, 105, 134 |
| Ids encoded as 0, 20 or 32 bytes instead of 33; the command list doubles; the report is allocated once | 66, 66, 70 |
| Heap goal from the smallest recent live heap, first version | 64, 85, 94 |
| The same with an initial sample and a smaller goal during a spike (kept) | 36, 37, 56 |

Two of the three ids of a new branch are zero, so the encoding alone shrank the entry to 2.6 MiB.

`GODEBUG=gctrace=1` explained the rest. A collection during the push found 39 MB live instead of 17 and
set the next goal to 120 MB, which the clone's garbage then began to fill. The goal is now three times the
smallest live heap of the last four collections, and at least 1.25 times the current one. Under the main
job it was back at three times the live heap from the sixth collection on.

The first version had no effect, because its first sample was the spike itself. Its row is also worse
than the one above; a merge of other changes lay between them, and the cause was not isolated.

Moving large ref sets into an extent was not needed. Every activation, checkpoint and feed read would have
depended on a file that a replica may not have yet.
