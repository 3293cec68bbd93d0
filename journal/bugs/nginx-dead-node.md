# Behind the shipped nginx, PUT and DELETE got 502 while a node was dead

- **Found by** an independent model-run review of [an earlier fix](nginx-copy-refused.md), which caused it.
- **Symptom:** With one of three nodes dead, 14 of 318 requests got 502.
- **Cause:** `proxy_next_upstream off` also stops the retry after a refused connection.
- **Fix:** An `error_page` tries up to three more nodes while `$upstream_bytes_sent` is 0 for every attempt. Now 0 of 318 fail, and a sent request is still not repeated.
- **Cost:** nginx buffers the bodies of these methods, and answers 413 from about 1 MB. A node accepts 64 KiB. An upstream timeout gives 502 instead of 504.
- **Test:** `TestShippedNginx_sendsAPutOrDeleteToAnotherNodeAfterARefusedConnection`.
