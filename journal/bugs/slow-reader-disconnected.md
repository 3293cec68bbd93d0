# The kernel closed the connection of a slow reader

- **Found by** CI: `TestCall_concurrentCallsInBothDirectionsGetTheirOwnResponses` failed with `write: connection reset by peer`.
- **Wrong guess:** that the watchdog had fired while large frames were encoded under the connection's mutex. No run logged that cause.
- **Cause:** `TCP_USER_TIMEOUT` was 3 s, and Linux also applies it while the receiver's window is closed. A node that read nothing for 3 s during
  a large response lost the connection, and every call on it had an unknown outcome. Stopping the test for 4 s gave the same message in 2 of 3 runs, and the other end's
  `connection timed out` in the third. Stops of 2 s did no harm. The watchdog tolerates both a pause of its process and its own slow reader, and the option defeated that.
- **Fix:** The option dates from when the watchdog ignored one-way messages. It is now 30 s, and only frees the responses of a caller that is gone.
  It had also limited how late the output of a closed connection could arrive, so the watchdog now resets the connection, which discards that output.
- **Rejected:** `CloseWhenUnacknowledged`, which streams use. It costs each connection a timer and a system call every second.
- **Test:** `TestCall_slowReaderKeepsItsConnection`.
