# A proxy's copy was applied after a restart of the owner

Superseded by [push stamps](../design/push-stamps.md).

An independent model-run test restarted the owner after a checkpoint, which lost the [record of a token's pushes](resent-push-applied-twice.md).
Another saw the last row once under random faults, and the search for its cause found the third.

| After the restart | Fix | Test in `shard/owner` |
| --- | --- | --- |
| The copy reached a new repository of the name | A catalog row for each token and name says that the token has pushed to an earlier repository. A forwarded push of that token without a known advertisement is not applied | `TestPush_copyDoesNotReachTheNextRepositoryAfterARestart` |
| The tag started again, so the copy of an undone push used the advertisement of a dry run | The row has the tag | `TestPush_copyDoesNotUseALaterAdvertisementAfterARestart` |
| The copy of a landing used another command's advertisement, and landed again after a rewind | A row for each forwarded landing, because no event names its source commit | `TestPush_copyOfALandingIsNeitherRejectedNorAppliedAfterARestart` |
| Such a copy failed, and was reported as rejected | The same row. The rejection of a forwarded landing that has landed stands only if the branch was rewound since | The same |

Real git through a resending proxy showed the first three on a cluster whose nodes all restarted, and none with the fix.

Refusing every forwarded push without an advertisement needs no rows, but would fail long pushes in each rolling restart.

Cost: the two kinds of rows and their expiry rows, for 24 to 25 hours after their last use, and a catalog read for each push advertisement and each push. Not measured.
If a token has pushed to an earlier repository of the name in that time, its forwarded push that spans a restart of the owner gets an unknown outcome.
