# Commands gave up after a node that was cut off from its peers

**Found by:** An independent model-run test of the clients.

**Symptom:** While the first URL's node reached no other node, each of seven commands failed after 10 s, although the other two nodes served. 5c1499f does the same.

**Cause:** That node holds a request for 10 s before its 503, and the command line's retry timeout is 10 s too. Only a timeout led to an untried URL after that.

**Fix:** A transient failure that took 5 s also does, for up to three URLs. Trying all of them would take 10 s for each URL when a shard has no leader.
All seven commands then succeeded after 11 s.

**Test:** `TestClient_triesThreeURLsAfterASlowFailure`.

**Cost:** With three or more URLs, a command on a shard without a leader fails after about 30 s instead of 10. A backup, which repeats its calls, stops after 234 s instead of 75 s, as an independent model-run test measured.
Bounding those repetitions by time was rejected, because one of them can copy a large repository for minutes before a failover interrupts it.
