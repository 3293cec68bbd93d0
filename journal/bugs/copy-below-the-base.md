# A copy landed although the branch had its original

Found by an independent model-run test of landings. A topic was rebased onto one branch and merged into another, which reverted it. Rebasing the first
branch onto the second undid the revert. The history was indexed only down to the generation of the source's base, and an original or copy can be lower.

No commit has its own original or copy among its ancestors, so the exact set to search is `source..tip`. `completeHistory` indexes it if a source commit
is a copy or the index has a merge commit. Otherwise the generation bound is exact.

Rejected: indexing the whole branch, which is wrong beyond 200,000 commits and rebuilds the index for each landing there; and a generation in the header, which older copies lack and which bounds no other copy.

Cost: such a landing walks the commit graph from the tip to its base, even if the index is cached. Not measured.

Tests: `TestHost_Prepare_landsEachChangeOnceInRandomHistories`, and `TestHost_Prepare_findsAMergedCopyOfALowerGenerationThanTheBase` for merges.
