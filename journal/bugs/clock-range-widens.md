# With one wrong clock and no third node, the cluster's time widens without bound

- **Found by** an independent model-run test of replication, in 3 of 3 runs.
- **Symptom:** One clock steps a day ahead, and another node dies. A token got 401 1.5 s early. After about 4,700 revocations, each of which takes a sample, creations got 503.
- **Cause:** `EstimateOffset` returns the hull of both nodes' previous estimates, and `measureOffset` widens the peer's by the round trip and 1 ms. The nodes feed that back to each other.
- **Invariant:** The width of an estimate does not depend on the number of samples before it.
- **Fix:** If the previous estimates admit only one of the two wall clocks, its measured offset is the estimate. The right node's estimate admits the right clock, so that is the one. If they admit both, the two clocks bound the range, as before.
- **Test:** `TestClock_staysPreciseDuringManySamplesOfTwoDisagreeingClocks`. **Cost:** none.
