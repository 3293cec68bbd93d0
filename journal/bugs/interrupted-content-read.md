# A REST commit got 503 when one worker was killed

- **Found by** a recorded history with killed workers, once in about 510,000 operations. Nothing was applied.
- **Cause,** by reading: the router repeats a content request only until its response begins, and the worker died within the body.
- **Fix:** Where the gateway reads the whole body for itself, as for commits and merges, it tries three times.
- **Unchanged:** A response that is relayed to the client, such as `raw`, still fails with 503 or is aborted.
