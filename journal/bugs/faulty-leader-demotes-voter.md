# A leader with a faulty network demoted a healthy voter

- **Found by** an independent model-run test of faults. 5c1499f has it too.
- **Symptom:** One node's packets above 1,400 bytes were dropped. It lost its peers seconds apart, demoted the first, and its shards then stayed leaderless with two healthy replicas.
- **Cause:** A leader took the silence of a voter for that voter's fault.
- **Fix:** From cluster version 4 the leader asks the other voters whether they hear the silent one. If one does, it demotes only after it has made a new connection to that one.
- **Rejected:** Sparing every voter that another one hears. If the silent voter is the faulty one, it would block each restart of the leader, and `TestDemotion_followsEachKindOfLoss` failed.
- **Cost:** One handshake before the demotion of a voter that others hear. While no new connection succeeds, such a voter stays.
- **Test:** `TestDemotion_sparesAVoterThatAnotherVoterHears`.
