# With under 1 GiB free, a repository soon refused all writes

- **Found by** an independent model-run test of earlier leads.
- **Symptom:** With 980 MiB free, the 311th to 363rd push of 40 KB and all later ones got 503, "compaction is behind". So did the deletion of a branch. Below 512 MiB, nothing but a purge could free space.
- **Cause:** Pushes needed 512 MiB, but the compaction that they wait for needed 1 GiB on two replicas. Collections needed the same.
- **Invariant:** Work that a write waits for, or that frees space, has a lower watermark than that write.
- **Fix:** A stage carries its watermark to the workers and replicas. That is 544 MiB for a rewrite, and 256 MiB if pushes wait for it, or for a collection on a disk that is already below 544 MiB. A push that only deletes refs needs 64 MiB, and does not wait for a merge of packs.
- **Tests:** `TestSmallPushesContinueWhileDisksRefuseLargeOnes`, `TestFullDisksAllowEveryStepThatFreesSpace`, `TestHost_Prepare_waitsForCompactionWhenBacklogged`.
- **What failed:** The first fix looked the watermark up by a stage id with its nonce, which an extent id lacks, so workers still needed 1 GiB. The reproduction and the first tests passed, because their merges were small enough for the log. Running the tests on the old code showed that one did not reach the backlog.
- **Cost:** On a full disk, git gets 429 only after it has built the pack, and does not print the reason. A replica of release 0.5 still needs 1 GiB for the result of a compaction.
