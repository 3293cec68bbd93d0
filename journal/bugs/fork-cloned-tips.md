# A shallow clone of a fork uploaded its whole tree

Found by an independent model-run test of the REST API. The clone of a new fork was not recorded, because its commit is a fork point. But only eight fork points
are advertised, so it was lost once the fork had moved more branches.

The fork point of the default branch is now always advertised, and the clone of any other commit is recorded.

Cost: the first clone of another branch of a new fork writes one log entry, without waiting for it. So does a full clone if another branch is among its first two wants.

Test: `TestSelectClonedTips_omitsOnlyWhatAForkAlwaysAdvertises`.
