# Behind the shipped nginx, an applied deletion got 503

- **Found by** an independent model-run test of clients and proxies.
- **Symptom:** A node applied a purge and crashed before its response, together with a second node. The client got 503 with `retryable: true`, which promises that nothing was applied.
- **Cause:** nginx repeated a `PUT` or `DELETE` on the next node, and passed on the refusal of that copy. The [added key](resent-deletions.md) helps only a copy that reaches the owner.
- **Fix:** `deploy/nginx.conf` sets `proxy_next_upstream off` for these methods, and adds no key. The same case now gets 502, an unknown outcome. haproxy repeats only failed connections.
- **Not chosen:** Answering 504 to each refused, forwarded `PUT` or `DELETE`. That would also hide the refusals behind haproxy, which never resends.
- **Cost:** nginx has no setting that repeats these methods only if they were not sent. That caused [502 while a node was dead](nginx-dead-node.md).
- **Test:** `TestShippedNginx_appliesAResentDeletionOnce` expected 204 from the copy. It now requires 502 and a single transmission, also for a `PUT`.
