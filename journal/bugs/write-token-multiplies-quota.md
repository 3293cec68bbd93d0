# A write token multiplies its quota by forking

- **Found by** a model-run review of the documented limits.
- **Symptom:** With the `write` token of a repository whose `max_bytes` was 100 MB, 200 forks got 20 GB of quota together, and 200 names.
- **Cause:** Each fork gets the quota of its source, and nothing counts the forks. The released manual promises both.
- **Attempt:** If the source had its own `max_bytes`, the token's fork number n got 1/(2n(n+1)) of it, with n taken from the list of derived tokens.
  That sums to half of the source, so forks of forks are bounded too. The test's assertion held, and the 200 forks got 49.8 MB together.
  But a harness that forks a baseline with the baseline's token sends the same requests. Only 21 of its 200 agents could push 100 kB, instead of all. The attempt also limited no names, and was dropped.
- **Rejected by reasoning:** A limit on the number of forks must allow 10,000 a minute, and the token of each fork can fork again. A quota that all these forks share
  refuses the same harness, and puts one shard on the path of all their pushes.
- **Fix:** [`max_forks`](../design/max-forks.md) later gave a fork's token 16 forks by default. That default now also applies to every `write` token that is created or minted for a repository with its own `max_bytes`.
- **Invariant:** Unless its issuer chose `max_forks`, a token that was issued under `max_bytes` stores at most 17 times that quota.
- **Rejected:** Applying the default when a token forks, which would cover existing tokens. The fork's token would not inherit that limit, and could request any `max_forks`.
  A default for repositories without `max_bytes` was rejected too: it would stop every harness that forks a baseline with the baseline's token, as the manual allows.
- **Cost:** A harness that does so with `max_bytes` on the baseline gets 403 for its 17th fork until it passes `max_forks`. It then pays one more log entry for each fork, which a namespace token avoids.
- **What remains:** A token that was issued before its repository had `max_bytes`, or before this change, has no limit.
- **Tests:** `TestMaxForks_limitsEveryWriteTokenOfARepositoryWithMaxBytesByDefault`, and `TestKnownIssue_tokenThatPrecedesAQuotaMultipliesIt` for the remainder.
