# A node with one connected peer kept its leaderships

- **Found by** the reproduction of a [blocked promotion](dead-voter-blocks-promotion.md). 5c1499f has it too.
- **Symptom:** One of five nodes loses all peer traffic except its established connections to one node. It is marked dead, but stays ready. Two of 12 shards were listed as leaderless in every run, and their pushes got unknown outcomes.
- **Cause:** The connected peer gives it a quorum, so it keeps leading. It does not become faulty: the connection probe needs two connected peers, and the monitor needs answers from most peers.
- **Fix:** A node gives up its leaderships once it has failed for 4.2 s to dial the voters that hear a [silent one](faulty-leader-demotes-voter.md). It goes on asking them as a follower, and declines leaderships while that lasts.
  It still votes, and campaigns if no other voter does, so an outage of all dials leaves no shard without a leader. On five nodes, every push then succeeded and every shard regained three copies.
- **Cost:** If all dials fail and one link is lost, both of its ends can transfer their leaderships.
- **Tests:** `TestLeadership_leavesANodeWithOneConnectedPeerAndFailingDials`, `TestLeadership_staysOnANodeWithFailingDialsIfNoVoterHearsTheSilentOne`.
