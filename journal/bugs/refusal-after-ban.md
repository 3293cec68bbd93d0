# A refused removal had banned a disk

**Found by** an independent model-run test of the fix for [refusals after a commit](refusal-after-commit.md).

**How it showed.** Two voters of shard 0 had lost their disks, and the third was down. `remove --accept-data-loss` of the third got 503, "nothing was applied".
When that node returned with the only copy of the shard, it was banned. That happened in 2 of 2 runs, also with release 0.5, and not without the command.

**Cause.** `retryTransientErrors` knows only whether its own tries were answered. The commands that give data up store a ban first, and returned the error of a later step as it was.
By reading, `force-recover` and `recreate-shard` did the same, and so did a removal that had committed and could not be cached. Their audit record then said `refused`.

**Invariant.** Once such a command has begun to store a ban, or has committed a removal, its only error is an unknown outcome.

**Fix.** `banDisks`, which precedes every other change of the three commands, sets a flag in their `lossCommand`. Each command converts its error once, when it returns.

**Tests.** `TestService_ForceRecover_isRefusedOnlyBeforeItsBan`, and those of `RecreateShard` and `ForceRemoveNode`.

**Cost.** Those requests get 504 instead of 409 or 503. The message keeps the cause.
