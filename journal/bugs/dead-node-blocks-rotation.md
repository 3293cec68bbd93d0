# A dead node blocked a rotation

Found by an independent model-run test of operations.
A leaked admin token stayed valid, because a node that was dead with a full disk still reported its old keys. A dead node that reports a fault is no longer awaited.

Test: `TestFindReplacedKeys_doesNotAwaitDeadNodeThatReportsFault`.
