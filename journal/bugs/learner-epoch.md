# A learner's epoch deposed the leader of a forced recovery

An independent model-run test lost one voter and restarted another while a node joined. `force-recover` failed with "still running",
and shards with two voters and a learner stayed leaderless until the command was repeated. Nothing was lost.

Every forced replica drew a random epoch. An election settles on the highest epoch of the voters, but does not wait for a learner.
If the learner's was higher, its response made the new leader ask for reports, as the [returning majority](returning-majority.md) requires.
That recovery was not forced, so it awaited the lost voter.

Now only a committed voter, or the replica that rewrites the membership, begins an epoch. A learner takes its epoch from the leader.
No cost was measured, and no format changes.

Test: `TestForceRecover_keepsTheLeaderIfTwoVotersAndALearnerSurvive`.
