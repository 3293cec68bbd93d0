# A check of the proxy's fixes for release 0.6

An independent model-run test tried to break the proxy's [surveys](../bugs/proxy-missed-recovery.md), [tickets](../bugs/proxy-push-at-token-expiry.md)
and [stamps](../bugs/proxy-applied-copies.md), and the [early search](../bugs/old-stamp-stalls-repository.md). It used real processes on four cores of a busy machine.

| Case | Result |
|---|---|
| Concurrent repetitions with one token in a credential helper | **Broke,** and is [fixed](../bugs/proxy-concurrent-helper-pushes.md) |
| `TestPromisesHoldUnderFaults` with `-proxies 2` | Passed in 471 s |
| Proxies of 0.5 and 0.6, each with none to all of three nodes upgraded | All 128 pushes and clones succeeded, with LFS files and repeated updates |
| A spooled push whose token expires | Applied |
| The same with a revocation before or after the expiry, a rotation without overlap, another repository's token, or a namesake | 401 or 403, and not applied |
| 12 delayed pushes and 12 copies of undone ones, after 60,000 updates by 16 running agents | The former applied, and the latter not. The agents' slowest push took 0.57 s before and 0.56 s meanwhile |
| The eight reproductions of the proxy's bugs | Held, in one run each |
| A push whose repository is deleted during its pre-push hook | 404, as directly and in 0.5 |

The fault test saw pushes get 504 with a nested 404. Their node's connection had broken, and the repository was gone when the proxy asked for the
outcome. The push may have been applied before the deletion, so 404 would be wrong.

Three changed tests are as strict as before. "Only a repeated push is redirected" asserts for each push whether it is redirected, and still checks
the tip. The two larger bodies in `call_test.go` exceed the 256 KiB after which a response now needs a transfer slot, so both tests still exercise those slots.

## An older bug

Without `gitfleet proxy`, four concurrent isomorphic-git pushes of one process and token failed 13 of 64 repeated updates, and 14 in release 0.5. One at a time,
and through the proxy, none failed. The likely cause is that the process pools its connections, so a push does not follow its own advertisement. It stays open.
