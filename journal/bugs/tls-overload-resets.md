# Overload reset TLS connections instead of refusing requests

**Found by** the mixed benchmark, in which 6,672 and 2,541 operations failed while the host withheld CPU time. To reproduce it, `bench mixed` ran on three nodes
and two cores (1,500 sessions, `--scale 0.02`, 1,000 forks), and six busy loops shared those cores for 30 s. One run each, on a busy machine:

| Build | Sessions, operations/s | Refused | Failed |
| --- | --- | --- | --- |
| Plain HTTP | 1,552 | 6,825 | 0 |
| TLS, with resets | 772 | 318 | 1,549 |
| TLS, without | 590 | 451 | 0 |

Every failure was `connection reset by peer`. The client reported 413 of them as writes with an unknown outcome. No run had a wrong answer.

**Cause.** To save the handshake of a refusal, an overloaded node reset a share of new TLS connections. It could not tell their tenants apart, and
a client cannot tell such a reset from a lost response.

**Fix.** The shortcut is deleted. A TLS client gets the same 429 as a plain one.

**Test.** `TestServer_answersTLSConnectionsDuringOverload`.

**Cost.** Each refusal takes a handshake. In `TestController_overloadKeepsGoodputAndLatency`, TLS goodput is 42% of the peak at twice that load; with
resets it was over 90% at three times. Beyond about three times the peak, the handshakes alone fill the processors.
`TestController_overloadByHandshakesKeepsGoodput` keeps the former load and limits as an expected failure.

**Not fixed.** `bench overload` at three times the peak, with TLS and three nodes on one core, got no refusal with or without resets. Goodput was 1,078 and 1,292
operations/s, and the generator dropped over 21,000 arrivals because its 8,000 clients were waiting. The backlog probably precedes the handshake, where the limiter does not see it.

No change to the limiter can fix that. A 429 must follow a handshake, so once connections arrive faster than the processors complete handshakes,
the excess can only wait or be closed. A proxy that ends TLS on other machines removes that limit.

A refusal before the handshake was tried with a mock server, and git 2.39.5 and 2.51. After a plaintext 429, and after the alert `internal_error`, both
report a TLS error and no status, which is no better than the reset.
