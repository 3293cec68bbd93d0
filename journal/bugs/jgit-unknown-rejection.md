# JGit gets an unknown outcome for an exceeded quota

Superseded by [push stamps](../design/push-stamps.md).

- **Found by** an independent model-run test of clients, with JGit 4.11.9 and Basic credentials.
- **Symptom:** Without a proxy or a fault, a push of 500 KB beyond the quota gets "an earlier copy may have been applied; this copy failed: quota exceeded". Pushes of 100 KB and 3 MB get a definite rejection.
- **Cause:** JGit [counts as a proxy](jgit-resends-push.md). A spooled pack fails before the owner searches for its original, so `checkReport` cannot exclude an applied copy.
- **Not chosen:** Exempting Basic credentials. JGit also resends them if they are an additional header, and the node sees the same `Authorization` value as from a credentials provider.
  With that header and real JGit, a build that does not count JGit as a proxy reported an applied push as forbidden, and undid a rewind. The current one reports an unknown outcome in both cases.
- **Open:** A fix must have the owner search for the original after a failed spool. That was not built: it changes the push path to improve a message that already names the cause.
- **Test:** `TestRequest_checkReport_keepsTheRejectionOfTheFirstTransmissionOfJGit` is the expected failure. It also requires that JGit with Basic credentials counts as a proxy.
