# Git with `http.userAgent` resent a push through the shipped haproxy

- **Found by** an independent model-run test of clients, with git 2.39 and 2.56. Release 5c1499f has it too.
- **Symptom:** The connection from haproxy to the node closed after a push was applied. Git sent the push again, which undid an acknowledged rewind, and exited with 0.
- **Cause:** haproxy ended the client's connection only after a close-delimited advertisement, which a node sends only for git's default `User-Agent`. The POST reused the connection, so libcurl could resend it.
- **Fix:** `deploy/haproxy.cfg` ends the client's connection after every push advertisement, as `deploy/nginx.conf` does. The node cannot delimit it for every client, because libgit2 cannot read that.
- **Test:** `TestShippedProxies_endTheConnectionOfAPushAdvertisementForAnyUserAgent`.
- **Cost:** Other clients open one more connection for each push through haproxy. Operators must install the new file.
