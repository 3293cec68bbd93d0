# A late epoch record stopped shards, and `force-recover` refused them

- **Found by** an independent model-run test of [that record](returning-majority.md#any-node-can-tell-them). No release had it.
- **Symptom:** The survivor of a forced recovery was emptied, and the dropped nodes served again. A node then returned with the record, and the shards stayed leaderless.
- **Cause:** They stop on purpose, because they lack acknowledged writes. But the emptied survivor still counted as a voter, so the command expected an election.
- **Fix:** A replica whose term is below the recorded epoch does not count. `force-recover` then continues the best log.
- **Test:** `TestRaiseEpochFloor_leavesNoVoterIfTheSurvivorHasLostThatHistory`.
- **Remaining:** The shards stop until that command. The replicas cannot tell a lost history from one whose later holders are down. `TestRaiseEpochFloor_keepsALeaderIfTheSurvivorHasLostThatHistory` is the expected failure.
