# A paused node hung a command

- **Found by** an independent model-run test of the command line.
- **Symptom:** `repo import` and `repo diff` ran for as long as their node stayed paused.
- **Cause:** Only the wait for a response header had a timeout, and the import's push had none.
- **Fix:** Package `httpidle` cancels a request if one read or write of a body blocks for a minute. A slow source or caller does not count. Feeds use it in place of their own timer.
- **Tests:** `TestClient_endsStalledBody`, `TestSendRequest_limitsOnlyBlockedBodyTransfers`.
- **Cost:** Two timers for each request.
