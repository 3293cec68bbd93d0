# A restart of 1,000 nodes exhausted the descriptors of the storm test

- **Found by** CI on a loaded machine. No release had it.
- **Symptom:** `TestSlowSeedsServeBoundedHandshakes` failed with "too many open files" at a limit of 20,000. With the fix its peak is about 10,200 on four cores.
- **Cause:** Every node whose first report failed [asked 16 members for their maps](returning-majority.md#what-other-nodes-can-tell-them), and peer connections stay open. That is up to 32 more descriptors for each node.
- **Fix:** Only a node with replicas asks at its start. Another has no history to stop, and asks when a request needs the key lease.
- **Cost:** A node with replicas still keeps those connections.
- **Test:** `TestService_runNodeRound_pollsNoSampleOnANodeWithoutReplicas`.
