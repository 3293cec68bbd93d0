# An acknowledged removal was unknown after a full outage

- **Found by** the fault `sole-pack-holder`, in one run of the default schedule. A plain removal of a stopped node succeeded, the
  other nodes were killed at once, and one lost its disk. Its forced removal then waited for the removed node until it timed out.
- **Cause:** The removal was committed in shard 0, but each node stored its cached map only in its next round. After the outage, shard 0
  had no leader, and every cached map listed the node as a member. [A forced removal awaits every member](../design/banned-disks.md).
- **Fix:** The node that serves the removal fetches and stores the map before it answers. A later command copies the newest map of any survivor.
- **Wrong guess:** I first waited until `ListMembers` omitted the node. It lists a removed node until its replicas are rebuilt.
- **Second fix:** That node's disk could be the lost one. It now also has the running replicas of shard 0 store the map, and answers once one has.
  So an acknowledged removal is in two cached maps. A forced removal that bans no disk does the same. Test: `TestService_RemoveNode_storesTheMapBeforeItReturns`.
