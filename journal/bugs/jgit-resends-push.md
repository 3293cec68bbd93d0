# JGit resends a push whose response was lost

Superseded by [push stamps](../design/push-stamps.md).

- **Found by** an independent model-run test of clients, with JGit 4.11.9 and a `Bearer` header.
- **Symptom:** Without any proxy, an applied push was reported as forbidden after `read_only` was set. Another was applied again after a rewind and a finished push of its token.
- **Cause:** Java's HTTP client repeats the POST on a new connection. `DetectProxy` assumed that only a proxy does.
- **Fix:** A request with the `User-Agent` `JGit/` counts as forwarded. With real JGit, both cases now end in an unknown outcome, and the rewind stays.
- **Cost:** JGit has the costs of a proxy: a log entry for each push advertisement, and 504 for a refused POST.
- **Open:** If the token's other command sends no update after the rewind, the copy is [identical to a repetition](resent-push-applied-twice.md#what-cannot-be-decided) and is applied. JGit echoes no tag.
  A tag in another capability was not tried, and would only require further steps. With Basic credentials from a credentials provider, the copy has none and gets 401. [An additional header](jgit-unknown-rejection.md) is resent with either scheme.
- **Tests:** The case "JGit" of `TestRequest_DetectProxy_hidesOnlyTheFailureOfAPossibleCopy`. `TestPush_copyIsNotAppliedWhileAnUntaggedCommandOfItsTokenIsPending` is the expected failure.
