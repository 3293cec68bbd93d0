# The tail at the user's peak, before and after the changes to waiting

**Question.** Do the changes to checkpoints, reads, slow nodes, repairs and the limiter shorten the tail at 111,200 operations/s, also when a machine with many replicas dies?
The target without a fault is no refusal, and a p99 of at most 1.5 times that of eight bare round trips. [The last run of this size](peak-on-machines.md) had 23,025 refusals and 1.9 times.

One machine cannot answer this. It carries a tenth of the load, and its nodes share one disk and one host. The tail at full size came from the slowest of 100 machines, and a repair there has 32 receivers.

**Plan.** Debug the procedure on six servers and three generators. Then run f6cda109 and the new code in turn on the same 100 servers and 40 generators, each from empty data and with the same generator.
Clients follow `/readyz`.
