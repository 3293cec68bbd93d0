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
