# A node could exit without its fatal message

- **Found by** a review of every exit, after an independent model-run test saw one node exit silently around a pause of 1 s.
- **Cause:** A fatal error of the catalog was only logged. The [log queue](blocked-log-output.md) waits 100 ms for a line, and a pause or a slow reader exceeds that.
- **Fix:** The message also goes directly to standard error, with a timeout of 5 s.
- **Test:** `TestFatalf_printsItsMessageWhileLogLinesAreQueued`.
- **Not shown:** that this was the observed exit, whose status was not recorded. `SIGKILL` leaves no message either, nor does the `SIGPIPE` of a closed standard error.
