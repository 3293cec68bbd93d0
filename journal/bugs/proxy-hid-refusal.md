# The proxy hid why a forwarded push was refused

- **Found by** an independent model-run [check of the last fixes](../measurements/late-fixes-check.md#open-bugs).
- **Symptom:** A push with `X-Forwarded-For` to a read-only repository was sent eight more times, and then the cluster was called unavailable.
- **Cause:** A node reports the refusal of a possible copy as 504, which the proxy took for an interruption. An overloaded node was therefore also avoided as faulty, and retried without the longer delay.
- **Invariant:** The proxy treats a transmission by what happened to it, and the client gets the node's answer about the push.
- **Fix:** Through a tunnel, such a 504 has the field `X-Gitfleet-Refusal` with the original status. The proxy repeats only 429 and 503, and passes the last response on without the field. The client still gets 504, so the field cannot make an answer wrong.
- **Test:** `TestProxy_reportsWhyAForwardedPushWasRefused`. **Cost:** Both the node and the proxy must be upgraded.
