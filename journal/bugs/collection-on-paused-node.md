# `repo gc` waited forever for a paused node

**Found by:** Independent model-run tests of the clients and of backups.

**Symptom:** With the first URL's node paused, `repo gc` was still running after 200 s. A restore whose node was paused after an upload waited 126 s, and by its formula far longer for a large pack. 5c1499f does the same.

**Cause:** Both calls can take minutes, so they had no timeout for the response header. Nothing told a paused node from a busy one.

**Fix:** While such a call waits, the client requests `/healthz` every 10 s. If that stays unanswered for a minute, the attempt fails and is repeated on the next URL, a collection with the same idempotency key.
`repo gc` then succeeded after 70 s.

The first version took any timeout for that minute, so over HTTPS a pause of 25 s failed a collection at the timeout of the handshake. An independent model-run test of the fix found that.

**Test:** `TestClient_CollectGarbage_waitsOnlyForANodeThatAnswersProbes`.

**Cost:** One request every 10 s and a second connection for a long call. Behind a load balancer, a probe can reach another node than the call,
so it can miss a paused node, or repeat a call that was still running.
