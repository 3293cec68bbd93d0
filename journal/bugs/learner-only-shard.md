# A shard whose only copy is a learner

An independent model-run test of recovery paused a node until it was demoted, and then emptied the disks of both voters.
`force-recover` answered that the replicas would elect a leader, and `recreate-shard` that a replica had data. The shard stayed leaderless:
an empty voter knows no membership, and a learner does not campaign.

`force-recover` now refuses a fully reachable shard only if a voter has data. A forced replica also begins an epoch and promotes the best
log when a committed entry is in no voter's log. That covers an empty majority of voters beside a missing one, which was stuck in the same way.

Test: `TestForceRecover_promotesTheLearnerIfEveryVoterIsEmpty`. No cost was measured; the code runs only in a forced recovery.
