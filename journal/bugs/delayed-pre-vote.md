# A delayed pre-vote begins an election two terms ahead

- **Found by** reading the Raft library against the rules for [five voters](../design/five-voters.md). No release has those rules.
- **Cause:** A replica may omit one report because no election is more than one term above a majority. But the library counts every grant of a pre-vote whose term is not below
  its own, so a grant for T that arrives during the pre-vote for T + 1 counts although its sender is still in T - 1.
- **Effect:** O becomes a candidate in T + 1 with that grant, and S votes for it and loses its disk. S rejoins without O, with reports of T - 1, so it only refuses votes in T.
  It votes again in T + 1, and both candidates can get a third vote. The model did not find this, because it delivers a whole pre-vote in one step.
- **Fix:** A replica accepts only grants for the term after its own.
- **Test:** `TestOmittedReport_ignoresADelayedPreVoteForTheCurrentTerm` reached T + 1 before the change. The two leaders follow by reasoning, and were not produced with processes.
