# Two tests killed the voters before they had stored a demotion's commit

`TestForceRecover_keepsEveryAcknowledgedPushInTheClusterOrInASalvage` failed once in CI: two restarted nodes elected no leader for two minutes. It passed 120 times on a busy
machine, and failed again at a low priority on starved cores. Sleeping groups and the restart before the scan were both new, and both were wrong guesses.

The logs showed that the test had killed both voters less than 65 ms after they had demoted the third. The status shows a demotion once it is committed in memory, and the
record of that commit is written afterwards. A restarted replica without the record waits for the demoted voter's report, as the stale-disk rule requires. That the record was
missing is inferred from this code; the disks were not inspected.

This test and the proxy's test of banned nodes now make one acknowledged write before the kill, as the other tests of demotions did already.

A later, independent review confirmed the cause with `TestDemotion_outlastsARestartOnceOneVoterHasStoredItsCommit`. Without that one record on both disks, the group waits
for the demoted voter and resumes when it returns. With the record on either disk, it elects a leader. The wait is the stale-disk rule, which a kill a moment earlier
would have required as well. The write only completes the set-up of the two tests, whose assertions are unchanged, so it stays.
