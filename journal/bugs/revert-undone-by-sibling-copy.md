# A merge of the copy on another branch restored a reverted change

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the gateway and landing fixes.
- **Symptom:** A commit was replayed on `main` and `staging`, and reverted on `main`. A clone of `staging` pulled `main` and landed the change again.
- **Cause:** The [check](merged-original.md) matched the origins of a copy only with the ids of the added commits.
- **Fix:** It also matches their origins. The ancestors of such a commit need not have landed, so its trial merge takes only its own change.
- **Test:** `TestLanding/siblings`.
