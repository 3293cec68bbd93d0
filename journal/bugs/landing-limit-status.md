# A merge above a limit got 409

Seen in an independent model-run test of merges: a rebase of 1,001 commits got `conflict`. Every rejection that was not a merge conflict had that code, also the two that say "try again".
Limits now get 413, and those two a retryable 503.

Test: `TestMerges/limit`.
