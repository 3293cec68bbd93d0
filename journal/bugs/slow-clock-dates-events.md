# One slow clock dates events early, and the feed drops them

- **Found by** an independent model-run recorded history with clock faults, in 4 of 4 runs, and in 0 of 3 with right clocks.
- **Symptom:** One of three nodes is down, and another restarts 25 hours behind. Events get that time. Once the third node has returned and the repository has over 8 MiB of events, a cursor of 10 to 15 s gets 400.
- **Cause:** `CommitBatch` dates an effect by the lower bound of the cluster's time, and `findLastExpiredEvent` counts the 10 minutes from it. Its binary search also assumes that times never decrease. By reading, landed merge commits get that date too.
- **Open.** The upper bound alone would let one fast clock expire all older events. A fix stores both bounds, which is a new format. It was not tried, for lack of time.
- **Test:** `TestPush_knownIssueDatesItsEventByTheEarlierOfTwoClocks`, an expected failure. It shows the date, not the later expiry.
