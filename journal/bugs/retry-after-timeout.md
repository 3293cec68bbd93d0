# A refused URL ended a command with URLs untried

- **Found by** an independent model-run test of the command line.
- **Symptom:** With a paused first node and a stopped second, a command failed without trying the third.
- **Cause:** Only the last attempt's timeout extended the retries.
- **Fix:** After any timeout, every URL is tried once.
- **Test:** `TestClient_triesEachURLAfterATimeout`.
- **Cost:** None.
