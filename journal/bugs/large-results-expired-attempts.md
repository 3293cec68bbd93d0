# Large results of one repository expired the attempts of others

- **Found by** an independent model-run test of isolation.
- **Symptom:** A push of 90,000 tags got 503 after 11 s while another repository of its shard received pushes with 600 rejected refs, or 1,000 changes a second with large labels.
- **Cause:** A shard kept 1 MiB of results. It dropped the oldest records with them, and must refuse every attempt that is older than a dropped record. For the same reason it could not resolve such an attempt after a failover.
- **Fix:** From cluster version 4, only count and age drop records. Above 2 MiB, the largest results outside the newest 1 MiB are dropped until 1.5 MiB remain. Their records still prevent a second application. Every result that the old rule kept is kept.
- **Tests:** `TestLargeResults_expireNoOtherAttemptFromVersion4`, `TestResolve_returnsTheExactResultOrAnError`.
- **Cost:** Up to 1 MiB more results in the memory and the checkpoint of each busy shard.
- **Open:** A write whose own result is among the largest gets 504 if it loses its response and that result and the later ones exceed 1 MiB before it is resolved: `TestResolve_findsTheLargestResultAfterManyOthers`. Keeping every result for a minute would let one client fill the memory of each replica.
