# The Go client dropped a key, replaced bytes and skipped URLs

**Found by:** An independent model-run test of the command line and the Go client.

**Symptom:** A repeated namespace deletion purged newer repositories. A Latin-1 file was committed with U+FFFD. With the first node paused,
commands failed without trying the others.

**Cause:** The deletion replaced the caller's key by random ones. `json.Marshal` replaces invalid UTF-8. One timeout was longer than the
retry timeout.

**Fix:** Each batch derives its key from the caller's. A request body with invalid UTF-8 is refused before it is sent. After a timeout, each
untried URL gets an attempt.

**Test:** `client/input_test.go`.

**Cost:** A call to silent nodes takes one timeout for each URL.
