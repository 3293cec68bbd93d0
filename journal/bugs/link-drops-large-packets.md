# A node that loses large packets is never routed around

- **Found by** an independent model-run test of replication, in 3 of 3 runs.
- **Symptom:** One of four nodes loses packets above 8,500 bytes. After 100 s it was still `live`, 49 of 65 shards lacked a leader or a copy, and requests through healthy nodes failed. A limit of 100 kB/s had the same effect.
- **Cause:** A stalled connection is closed, but the next direct dial succeeds and cancels the relay. The probe tests only handshakes, and the heartbeats between the stalls keep the node live.
- **Open.** A fix has to judge a link and a node by the progress of replication. It was not tried, for lack of time.
- **Test:** `TestNetwork_knownIssueKeepsUsingALinkThatDropsLargePackets`, an expected failure. It shows the link, not the liveness of the node.
