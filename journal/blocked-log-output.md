# Blocked log output hung a ready node

**Found by** a model-run check of the faults that the documents admitted. After the reader of one node's standard error stopped,
creations through that node timed out from the 211th on, while `/readyz` stayed 200.

**Cause.** The logger wrote under a mutex, and no probe covered it.

**Fix.** Package `logqueue` writes from a goroutine of its own, in nodes and workers. A caller waits up to 100 ms for its line, so
with a working output an audit record still precedes its response. After that, lines queue up to 8 MiB and the wait is a stall,
which makes the node faulty.

Only dropping lines was rejected: the node would go on changing repositories without audit records. Only adding a probe was
rejected too: the health monitor and the replicas log, and would hang while handing over. If the output of most nodes blocks, none
becomes faulty, and lines beyond the queue are dropped and counted.

**Tests.** `TestBlockedLogOutput_makesNodeFaultyUntilItIsRead`, `TestWriter_*`.

**Cost.** A goroutine for each line. Lines that are queued behind a blocked output are lost at exit.
