# A second process takes the name of a seed at which nodes queue

- **Found by** listing the callers of `Network.Seed` after [seeds began to pace joins](../measurements/growth-on-machines.md). No release has that queue.
- **Cause:** Before a node accepts a known name at a new address, it dials the old address like a seed, and takes 1 s of silence for absence. That dial waited behind the joining nodes.
- **Effect:** With 300 queued handshakes at a seed, a process with its name and an empty disk was admitted, and the original exited. Without the queue the second process exits.
  The first attempt did not show it, because the nodes still had their seed connections from the formation. The seed had to restart first.
- **Fix:** That dial carries a marker with which it skips the queue.
- **Test:** `TestNetwork_seedOfARunningClusterQueuesOnlySeedDials`.
