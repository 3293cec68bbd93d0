# With one wrong clock and no third node, the cluster's time widens without bound

- **Found by** an independent model-run test of replication, in 3 of 3 runs.
- **Symptom:** One clock steps a day ahead, and another node dies. A token got 401 1.5 s early. After about 4,700 revocations, each of which takes a sample, creations got 503.
- **Cause:** `EstimateOffset` returns the hull of both nodes' previous estimates, and `measureOffset` widens the peer's by the round trip and 1 ms. The nodes feed that back to each other.
- **Open.** An untried fix: if exactly one wall clock agrees with both previous estimates, use its measured offset.
- **Test:** `TestClock_knownIssueWidensWithEachSampleOfTwoDisagreeingClocks`, an expected failure.
