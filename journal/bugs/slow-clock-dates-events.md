# One slow clock dates events early, and the feed drops them

- **Found by** an independent model-run recorded history with clock faults, in 4 of 4 runs, and in 0 of 3 with right clocks.
- **Symptom:** One of three nodes is down, and another restarts 25 hours behind. Events get that time. Once the third node has returned and the repository has over 8 MiB of events, a cursor of 10 to 15 s gets 400.
- **Cause:** `CommitBatch` dates an effect by the lower bound of the cluster's time, and `findLastExpiredEvent` counts the 10 minutes from it. Its binary search also assumes that times never decrease. By reading, landed merge commits get that date too.
- **Invariant:** An event is deleted for its age only if its latest possible time is ten minutes before the earliest possible time of the newest event.
- **Fix:** From cluster version 6, an effect and its event store the distance to the upper bound, unless that is 0 as usual. The upper bound alone would let one fast clock expire all older events.
- **Cost:** Up to 12 bytes for each event while the clocks disagree. Those events can stay longer, within the limit in bytes.
- **Tests:** `TestCheckpoint_keepsRecentEventsThatOneWrongClockHasDated`, and the first assertion of `TestPush_knownIssueDatesItsEventByTheEarlierOfTwoClocks`.

## The date stays early

An event's `time` and a landed commit's date are one number each, and still the lower bound. Two restarted nodes see the same whether one is 25 hours behind or the other 25 hours ahead, so no choice is right in both cases.
If only one has restarted, the other's estimate is a good guess. It was not made the lower bound: a former sole survivor has an estimate from its own clock alone, and a fast one would then end deadlines early.
The expected failure of the second test shows the date.
