# A checkpoint delayed the exit after SIGTERM

**Found by** an independent model-run test of checkpoints, once. After 56 updates of 99,000 refs, three nodes still ran five minutes after SIGTERM.
That load was not repeated; the tests below show the two causes that remained in the code.

**Cause.** A checkpoint call ignored its context, also while it waited for an exclusive worker, because the caller may replace the
database as soon as it returns. Nothing bounded the closing of the components.

**Fix.** Cancellation ends the wait for a worker, and kills an exclusive one; the call returns after the process has exited. A call in a
shared worker is short and still runs to its end. A node whose components have not closed after 20 s exits with status 1, which is as safe as a crash.

**Tests.** `TestCall_canceledCheckpointEndsItsExclusiveWorker`, `TestNode_closeComponents_returnsIfAComponentHangs`.

**Cost.** The next start repeats the cancelled checkpoint.
