# Keeping resource use level

## Problem

The first soak, a shell script, ran 53 minutes. Node memory grew from 112 to 240 MiB, descriptors from
83 to 102, and the log to 751 MiB. With 32 MiB checkpoints, memory still grew 2.5 MiB a minute. Every
node was killed now and then, which reset its memory, so a leak could be neither shown nor excluded.

## What grew

`bench soak` never restarts one node, and adds forks of forks and short-lived baselines, because
forks of four permanent baselines never make a layer or an extent obsolete. These are that node's
differences between minutes 4.5 and 13.5, before any fix. A node's collector lets the heap reach three
times the live data, so each live megabyte costs three.

| What | Growth in 9 minutes | Cause | Fix |
| --- | --- | --- | --- |
| Attempt records | 4.3 MB | A ring of 16,384 for each of 48 replicas takes hours to fill | Drop by age too |
| Changed catalog rows | About 5 MB | No checkpoint before 256 MiB of log | Checkpoint by age too |
| Log index; log | 2.2 MB; 14 MiB a minute | No truncation before about 768 MiB | The same |
| Idle goroutines | 97, to 862 | Two pools kept the peak of every burst, up to 512 each | One `idlepool`, trimmed every 10 s |
| Layers in a worker | 9 MB, taken from the object cache | Only the owner's worker is told of a deletion | Evict idle entries |

Nothing was unbounded: each limit was merely hours away. The worker's memory even looked flat, because
dead layers displaced cached objects. They also keep deleted pack indexes mapped, which `du` does not see.

Reading the code found three more. A feed's watcher stayed until its repository changed, without any
limit. Cached refs stayed when their replica moved away or skipped the deletion through a snapshot. The
layer and derived caches dropped nothing until they were full.

The fixes were measured together. With all of them, the live heap changed by -3.3 MB between minutes 9
and 21, and the log stayed at 128 MiB from minute 8. [soak-0b2bdf3.md](soak-0b2bdf3.md) has the full hour.

In that hour the live heap stayed at 64 to 67 MiB, but resident memory rose from 198 to 219 MiB. The soak
does not sample Pebble's block cache, the likely cause. A run of several hours would show whether it levels off.

## Options

| Option | Outcome |
| --- | --- |
| A smaller default `--checkpoint-bytes` | Levels the log by minute 3, but a busy node would write databases 16 times as often |
| Lower the size target to the bytes of the last 5 minutes | Not built: after a quiet period the target is tiny, and a surge would checkpoint without pause |
| Pace checkpoints by time with the rule that paces them by bytes | Chosen. It changes nothing above 1.7 MiB of log a second |
| A time in every attempt record | Not built: a third more memory. Two marks for each shard give an age between one and two periods |
| Expire attempts by age alone | Not built: a leader with a wrong clock would drop the records of running writes, and their failovers would end in 504. The last 1,280 always stay |
| Tell every node of a deletion | Not built: a broadcast for each repository, and a node that is down misses it. Idle timeouts need no message |

The shorter ring has a cost. A gateway whose last write to a shard is over a minute and 1,280 results
old cannot resolve an unanswered REST write, and answers 504. That used to take 16,384 results.

## A stall of all writes

One early benchmark on a busy machine stalled all writes for 19 s and left no evidence. Its nodes shared
one disk. A node gives up its leaderships after 1.5 s without a completed sync, so the guess was that a
short disk stall on all nodes sets off a long series of elections. `strace` delayed every sync of three
nodes at 100 operations a second:

| Injected | Slowest request | Latency normal again |
| --- | --- | --- |
| One stall of 3 s | 3.0 s | In the next second |
| One stall of 19 s | 19.0 s | In the next second |
| 2 s for every sync, during 19 s | 14.8 s | In the next second |

The guess was wrong: nothing outlasts the disk. A disk stall of 19 s fits the symptom, but is not proven.
The soak now samples the duration of syncs and saves all stacks during a stall. Four runs, two hours in
all, had none.

That conclusion was half wrong. The last row hides the mechanism: syncs of 2 s should cost a push about 4 s, not 14.8.
With slow syncs on every node, each leader stalls in turn and hands over to a follower that stalls next, and every
election takes several syncs. So a period of slow syncs, with no long stall at all, stopped writes for as long as it lasted.
A stalled leader now hands over only to a follower whose syncs have stayed under 0.7 s for 10 s.

| Syncs of 1.7, 1.9 and 2.1 s on three nodes for 19 s; two alternating runs | 0b2bdf3 | Now |
| --- | --- | --- |
| Elections, with 49 groups | 97, 97 | 0, 0 |
| Longest time without a push to a busy repository | 17.1 s, 19.4 s | 7.2 s, 7.2 s |
| Failed pushes and reads | 67, 127 | 0, 0 |
| Simulation, ten minutes of syncs with a mean of 1.7 s: new terms, and the longest time without a write | 132, 46 s | 0, 9 s |

That reproduces the symptom with the rule that the benchmark's build had. The original run left no evidence, so it is
not proof. A sync that takes over a second is now logged.

## Wrong guesses

- The ref cache was the first suspect. Every replica already removed a deleted repository from it.
- The rehearsals shared two cores with builds, and their p50 moved between 6 ms and 8 s. Only the
  memory figures of those runs mean anything.
