# Two kinds of input that name one repository reached its namesake

An independent model-run test of the command line and the Go client found both.

- `repo delete --purge REMOTE` with the remote of another cluster purged the configured cluster's repository of that name, because the host was discarded. Every argument and flag
  that takes a remote now needs a configured host, or the one that the cluster itself names for that repository. The remote of another node of the same cluster is refused too: the command could
  tell only by contacting a host that nobody has configured.
- `POST /v1/tokens` ignored `X-Gitfleet-Repository-Id`, and minted a token for the repository that had taken the name. It now applies it to `repo`. Endpoints without a repository still ignore it,
  because the clients send it with every call.

Tests: `TestCommandLine_refusesTheRemoteOfAnotherServer`, `TestCreateToken_withARepositoryIDOpensNoNamesake`.
