# Huge pages for the heap of a node

## Problem

With 2,500 sessions a core, a node's heap cycles through 300 MB, and [its profile](../measurements/many-sessions.md) is flat: allocation and map
lookups wait for memory. In a virtual machine, each miss of the TLB walks two page tables. Ubuntu and many cloud images give huge pages only
to programs that ask, and Go does not ask.

[Three](../measurements/fleet-scenario.md) [earlier](thread-count.md) [trials](client-path.md) gained 0 to 4% and were dropped. The wrong guess was that they
represented the main job: they had at most 250 sessions a core, and so a fraction of this heap.

## Measurement

Four nodes shared four vCPUs, with 10,000 sessions and client TLS at saturation. Another process collapsed the heaps of two of them through
`process_madvise`. Cells are the CPU time of those two divided by that of the other two, without workers, in windows of 10 s.

| | Ratio |
| --- | --- |
| Before, in one profile of 20 s | 1.00 |
| Two heaps with huge pages | 0.91, 0.93, 0.95 |
| All four | 1.05, 1.02, 1.06 |

So a node needs about 7% less CPU. The program's code was already mapped with huge pages.

## Options

| Option | Outcome |
| --- | --- |
| Document `transparent_hugepage=always` | It has the same effect, but a default should be right |
| `MADV_HUGEPAGE` | Rejected. A page fault then compacts memory, and the runtime's later mappings lose the flag |
| `MADV_COLLAPSE` on the whole heap | Rejected. After a burst it would fill the gaps that the runtime has returned to the kernel |
| **`MADV_COLLAPSE` up to the heap's goal, after a collection, at most every 20 s, from a goal of 256 MiB** | Chosen. The heap fills that range anyway, and only a background goroutine waits |
| The same in workers | Not built. They are an eighth of the CPU time, and the kernel kills one that exceeds 128 MB |

At an interval of 5 s, collapsing took 8 to 10 µs an operation, presumably because the runtime keeps returning and splitting the highest pages.
The first conversion once took 1.5 s of CPU for each node, mostly to zero memory that the guest had not touched before. Hence the minimum size.
Later profiles of whole clusters were too noisy to show the gain, so it rests on the one comparison above.

The range starts after the ballast, which is the only address of the heap that the node needs to know. If the runtime ever
placed its arenas apart, the call would fail or convert other memory, and would still change no content. It fails before Linux 6.1.

## The conversion was the worst stall of a new node

Four nodes on four vCPUs of a busy guest served 10,000 sessions at about 80% utilization. Each node logged the start and end of its collections
and conversions, and the generator every operation. One call of `madvise` took a median of 1.2 s, and up to 2.6 s. 60% of that was the zeroing of
pages that the guest had not touched before. It recurred in the first minutes, each time the heap's goal had grown.

| Windows of 40 to 60 s after the set-up | Share of the time | Share of the slow operations |
| --- | --: | --: |
| One call for the whole heap, two runs | 18%, 14% | 45%, 68% |
| **Steps of 1 ms, each followed by a pause of 15 times its duration**, one run | 39% | 29% |

So the conversion no longer stands out. It takes about 35 s instead of 2, during which the node has only part of its gain. A step is a blocking call,
so it has [a processor of its own](spare-processors.md). Pages that are already huge cost microseconds, and share one step.

| Not built | Reason |
| --- | --- |
| A thread with `SCHED_IDLE` | It could be starved while it holds the lock of the address space, or while the runtime waits to stop it |
| No conversion during a backlog | A saturated node would never get its 7% |

In a later run, two of four nodes never converted. The other two needed the same CPU time during their conversion, and 7% less in the 90 s after it.
On a quiet machine that had just been started, paced conversions still took up to 27 s, and in one run of six they coincided with 98% of the operations above 50 ms, in 53% of the time.
