# The clients stayed on a faulty URL, or returned to it

An independent model-run test of the Go client found three cases, and the Python client shared the first two.

- One expired certificate failed every later call. It was a final error, which returned before the shared index advanced.
- Cancelled feeds and other calls' refusals advanced that index onto a paused node, and each attempt read it again, so one call could go there three times.
- With `Config.HTTPClient`, nothing limited the wait for a response header.

**Invariant:** a call tries each URL before it repeats one, and only evidence about a URL moves the other calls. Each call takes its own order at its start, with the URLs that
timed out in the last minute at the end. The shared start moves after a failure without a node's error, after a slow failure, and to a URL on which a retry has succeeded. A certificate error is final
once every URL has had it. The header timeout is now in the client, for any transport.

The Go client also reported a node's 500 as a rejection, although such a write may be applied. It is now an unknown outcome, as in Python.

Tests: `TestClient_leavesAFaultyURLWithAnyTransport`, `TestClient_deadlineLeavesOnlyAURLThatHasNotAnswered`, `TestClient_internalErrorOfAMutationIsAnUnknownOutcome`,
`test_untrusted_certificate_is_final_only_on_every_url`, `test_refusal_does_not_send_other_calls_to_a_silent_url`.
