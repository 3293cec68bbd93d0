# An amended copy suppressed its original

Found by an independent model-run test of landings. A landing answered "Already landed" and its change was missing, because the branch had a
copy of the commit that a client had amended. `git commit --amend` and `git replay` keep `landed-from`, and only source commits were checked against `landed-tree`.

`parseOrigins` now makes that check for both sides, and reads only headers, not the message.

Test: `TestHost_Prepare_landsEachChangeOnceInRandomHistories`, a model with amendments, reverts, merges and promotion through four branches. All 40 seeds fail without the check.
