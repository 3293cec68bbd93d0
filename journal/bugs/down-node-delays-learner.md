# A node that was down kept a shard from adding another

- **Found by** a test of idempotency keys. 5c1499f has it too.
- **Symptom:** After a forced recovery one of two lost nodes restarted empty. A shard did not add it, so it stayed unready and the shard kept one copy.
- **Cause:** The leader only tried the first missing replica of the map, which was down.
- **Fix:** It prefers a live one.
- **Test:** `TestForceRecover_isReplayedAfterASuccessWhileShard0HadNoLeader` waits for that node's readiness.
