# A slow node killed its workers as hung

- **Found by** CI, with the race detector. A push of 6,000 long tags failed after 210 s with `worker 17712 did not answer: connection closed before the response: use of closed network connection`.
  That cause means that the node closed the connection. The router repeats a push, and each try survives three deaths, so 210 s are about 20 kills of 10 s each.
- **Cause:** A worker was killed when it had neither answered a ping nor used a tick of CPU time for 2 s. The ping shares the pipes with the calls, and a request
  of 6 MB passes a pipe of 64 KiB in 100 writes. If the node is slow to write or to read, the ping waits behind the frame and the worker idles. The retry sends the same frame.
- **Evidence:** The failure itself was not reproduced, so its cause in that run is inferred. With the test process on one thread and its workers on free cores,
  pings took up to 13.6 s, and five workers reached 0.75 to 1.25 s of the 2 s. A node that reads nothing for 5 s gets four workers killed, and the same message.
- **Wrong guess:** that the exclusive worker starved at its low priority. Beside busy loops the test took 101 s instead of 12, but passed: a starved worker is runnable, and never counted as stalled.
- **Fix:** A sample is no stall while the worker's output is unread, or while the worker has emptied its input and the node still has frames to send.
  The watchdog between nodes already had the first rule. The limit of one minute without an answer stays.
- **Rejected:** Counting every transferred byte as progress. Small requests would hide a stopped worker until they had filled the pipe.
- **Tests:** `TestCall_slowReaderInTheNodeIsNoHang` and `TestConn_IsDelayingPeer_dependsOnWhichEndHasToMoveBytes`.
  The test that failed is about flattening. It was reduced to 375 tags, which replaced the real limit of 16 MiB and could hide a wrong inference, so it has its 6,000 again.
  With the race detector it passed six of six runs on one or two busy cores, in 4 to 18 s.

The first fix asked only the kernel for unread bytes. If the node had read the answer to a ping together with an earlier frame, the answer waited in the
connection's own buffer, and the worker was still killed. The test failed in 13 of 24 concurrent runs. The buffer now counts too.
