# `retaining_fork_names` named forks without a removed object

An independent model-run test of forks found it. The collected versions were one range, which also held every version between two collections.

From cluster version 4 the range has gaps. A record keeps 64, and the forks in older ones count as retaining again. The erasure of a database uses the same set.
The test is `TestCollectedVersions_containExactlyThePinsWithRemovedObjects`.
