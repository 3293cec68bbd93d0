# A running voter awaited a lost one after its peer's forced recovery

`TestHost_ForceRecover_proceedsWithoutMissingVoters` failed in 24 of 24 runs. It forces only the restarted one of two surviving voters.
That one's response carried a later epoch, so the running voter asked for reports, as the [returning majority](returning-majority.md) requires.
It then applied the whole stale-disk rule, and awaited the lost voter.

A replica whose disk is known to be current now proceeds once the sender has reported, if the sender is a voter and no report has an entry
of a later epoch. A recovered history always has such an entry. No cost was measured, and no format changes.

Test: `TestForceRecover_electsALeaderIfOnlyTheRestartedVoterOfAMajorityIsForced`.
