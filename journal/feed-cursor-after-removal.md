# A removal that dropped nothing invalidated namespace cursors

An independent model-run test of operations removed a lost machine after a full outage. Every push was intact, but the feed's cursor got 409.
The removal begins an epoch, and the feed refused the cursors of all earlier epochs.

Recording where each epoch ends is not enough. A forced recovery can drop events after a surviving cursor, of pushes that other shards still have, and the
reader must learn of that gap. So the epoch now tells the two apart: a forced recovery or a recreation adds 2^24, and a removal does not. From cluster
version 4 the feed accepts the cursors of the epochs since the last such step, up to the position at which each ended.

Tests: `TestFeed_keepsCursorsUntilAForcedRecovery`, `TestExemptVoter_givesTheVoteOfTheLastPeerToALearnerInANewEpoch` and
`TestBeginEpoch_marksAForcedRecovery`.

Cost: a shard's term has room for about 4,000 forced recoveries. If a second disk was lost as well, a removal can drop events without a 409.
