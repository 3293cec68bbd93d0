# The Python client is generated from the OpenAPI file and from its asynchronous half

Harnesses are written in Python, and each had to implement retries, paging and feeds again.

## Invariant

A mutation keeps one idempotency key and one body in all attempts. It raises `NotAppliedError` only if every attempt is known not to be applied,
and otherwise `OutcomeUnknownError`. A reader yields each item once or raises; it never skips one silently. The client stores nothing.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Generator | `generate.py`, which knows pages, feeds and idempotency keys | `datamodel-code-generator` was not available from conda-forge here, and generates only models |
| Two kinds of client | The asynchronous code is the source, and textual replacement derives the synchronous code and its tests. Retry decisions and parsing do no I/O | An event loop in a background thread does not survive a fork of the process. Two handwritten clients would diverge. Neither was built |
| HTTP | httpx, which has both interfaces | requests with aiohttp has two sets of exceptions to classify. It was not measured |
| Optional arguments | The sentinel `OMITTED` | With `None` as the default, an unset `ttl_seconds` would create a fork that never expires |
| Enumerations in responses | `str` | `Literal` would reject a newer server's value |

## Measurements

`get_repository` against three local nodes, which shared four cores with the client on a busy machine. The variants alternated three times.
A synchronous call took 0.96, 1.06 and 1.04 ms, and bare httpx 0.95, 1.05 and 1.07 ms.

| Idle connections kept | Calls a second, 10 tasks | 200 tasks |
|---|---|---|
| 20 (chosen) | 759, 585, 627 | 339, 383, 482 |
| 100 | 650, 570, 657 | 150, 130, 157 |
| Unlimited | 710, 559, 741 | 114, 127, 115 |

More idle connections are slower, probably because httpcore scans its pool for each request; that was not profiled. One process is limited to
several hundred calls a second. An aiohttp transport is the next thing to try if a harness needs more.

## Differences from the Go client

- A 500 after a mutation is an `OutcomeUnknownError`, so that two classes cover every result.
- Slow operations have a timeout of 15 minutes instead of probes of `/healthz`, which would need a thread in the synchronous client.

## What failed

- Escaping a name was assumed to confine it to one path segment. But the server removes a trailing slash even if it is escaped, so
  `delete_repository("team/base/")` deleted `team/base`. The client now refuses a name with an empty component.
- With a new key for each URL as a mutation, the test of a lost response failed. With a feed that does not resume at its cursor, the tests
  hung instead of failing, so the Python process now has a timeout.
