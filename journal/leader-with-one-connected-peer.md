# A node with one connected peer keeps its leaderships (open)

- **Found by** the reproduction of a [blocked promotion](dead-voter-blocks-promotion.md). 5c1499f has it too.
- **Symptom:** One of five nodes loses all peer traffic except its established connections to one node. It is marked dead, but stays ready. Two of 12 shards were listed as leaderless in every run, and their pushes got unknown outcomes.
- **Cause:** The connected peer gives it a quorum, so it keeps leading. It does not become faulty: the connection probe needs two connected peers, and the monitor needs answers from most peers.
- **Workaround:** Stop the node. In 2 of 2 runs every shard had a leader and three copies 8 s later.
- **Why it is open:** No fix was attempted. The leader could transfer to a voter that it cannot dial and that hears the [silent one](faulty-leader-demotes-voter.md). That rule needs fault tests for outages in which every dial fails.
- **Test:** `TestLeadership_leavesANodeWithOneConnectedPeerAndFailingDials` (expected failure).
