# Two concurrent forced removals made the proxy fail requests for good

- **Found by** an independent model-run test of earlier leads.
- **Symptom:** In a healthy cluster, a fifth of the rejected REST writes got 504, and the proxy stored its pin up to 400 times a second.
- **Cause:** A node names the recovery that it has stored last, and concurrent ones arrive in different orders. The pin was one id, so it alternated, and
  each change discarded the responses in flight.
- **Invariant:** The pin only grows, and a node that answers has all of it.
- **Fix:** The pin keeps every id, and a request names the last nine. A known id changes nothing. Nodes of release 0.5 check only the last.
- **Rejected:** One order on all nodes. A disk that one removal bans may have the record of the other, so neither id alone excludes both disks.
- **Cost:** One id in each request for each earlier recovery, up to eight.
- **Tests:** `TestPin_keepsConcurrentRecoveriesInAnyOrder` and `TestServer_servesNoRequestWithAnUnknownEarlierRecovery`.
