# A node that was upgraded early stopped every node of 0b2bdf3

An independent model-run test of operations started this release while 679e562 led placement and other nodes still ran 0b2bdf3.
The node is at version 2 by itself and reported that. The leader took it for a committed rise, and the old nodes exited.

Reporting version 1 instead failed `TestLatestRelease_atVersion1IsUpgradedOneNodeAtATime`: the node writes version 2 anyway, so a stopped old member must be refused.
Now a node whose map is at version 1 first dials every member. While one of version 1 answers, it sends no report, accepts no promotion or leadership transfer, and is unready.

It could still win an election in a shard whose other voters both run 679e562, and its entries then raised the version. So it also starts no campaign until that check has passed.

Cost: one handshake with each member, in that upgrade only. A shard in which only this node has a sufficient log waits for its third voter, or until the nodes of 0b2bdf3 stop.
Tests: `TestFirstRelease_keepsServingBesideAnEarlyNodeUnderLatestReleaseLeader`, `TestService_winsNoElectionBeforeItHasCheckedPeerReleases`.
