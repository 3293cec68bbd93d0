# Python processes received each other's forks and tokens

Found by an independent model-run test of other projects' public bug reports. The workers of a `multiprocessing.Pool` inherited the pooled socket of a client that had made one call,
and each read whichever response came next: 58 to 79 of 200 forks returned another agent's repository and token.

**Invariant:** a connection is used only by the process that opened it. `ProcessLocalClient` creates an HTTP client for each process id, and never closes an inherited one. A supplied
`http_client` cannot be replaced, so its use in a second process raises. Binding it at construction would have broken programs that fork before their first call, so it is bound at its first use.
An inherited feed or download raises too. Go has no `fork()`.

Tests: `test_child_process_has_its_own_connections`, `test_child_process_refuses_a_supplied_client_only_after_its_use`.
