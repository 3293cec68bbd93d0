# The fault tests took a withdrawal for a reaction to their fault

- **Found by** an independent model-run [check of withdrawals](../measurements/withdrawal-and-admission-check.md).
- **Symptom:** With `-rate 250` and one node throttled to a quarter, `all-dials-fail` failed with 503 "this node is much slower than its peers".
- **Cause:** The test was wrong. A starved node now [withdraws within half a second](../design/withdrawal.md), as it should, and the test took every 503 from `/readyz` for a removal from service.
  For the same reason, `hung-disk` and `cut-off` could end their wait before the node had detected its fault, and then fail on its answers. That was found by reading.
- **Invariant:** A test attributes to its fault only what a starved core cannot cause.
- **Fix:** During a fault that all nodes share, a third of them may be withdrawn, and any other 503 still fails. Elsewhere a withdrawn node counts as ready, so it has to serve, and ends no wait for a fault.
  `/readyz` reports a fault before a withdrawal, so this hides none.
- **Test:** `TestPromisesHoldUnderFaults`, which passed with the same throttling and a withdrawal of 15 s.
- **Wrong guess:** That the default of 122 actions a second stays below the 200 requests a second at which nodes compare their delays. On two cores, three of five nodes did so during `all-dials-fail`.
