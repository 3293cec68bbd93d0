# Tokens

## Problem

Every request carries a token, a fork creates one, and a revocation must take effect on all nodes at once.
A stored token would add a row to each fork and a lookup to each request.

## Decision

A token is its claims and a 128-bit HMAC-SHA256. The gateway checks signature, expiry, scope and name in 264 to
303 ns with one allocation (`go test ./internal/gateway/auth -bench .`, three runs on a loaded machine). The repository's
owner checks revocation and the repository id in the step that serves the request, so revocation needs no cache
invalidation and no extra round trip.

The other options were rejected by reasoning and not built:

| Option | Why not |
| --- | --- |
| JWT | JSON decoding on the hot path and longer URLs. Nothing outside the cluster verifies these tokens |
| Only the repository id in the token | The gateway could not refuse another name itself, and the owner's 403 or 404 would reveal which names exist |
| Only the name | The token would open a later repository with that name |
| A random first token | A replayed create would have to store it. It is derived from the repository's id and creation time instead |

## Escalation paths that the policy closes

- An agent may fork its own repository and receives a token for the fork. That token expires no later than the
  agent's; otherwise a chain of forks would renew access forever.
- A repository token cannot change settings, or it could clear `read_only`. It also cannot delete a repository that
  has `read_only` or `deny_force_push`. That check is a read before the delete, so a delete that races with the
  `PATCH` that sets the policy can succeed.
- An idempotency key is hashed with the caller's token id. Otherwise guessing a key would replay another caller's
  response, token included.
- REST ignores `Content-Type`, so a cross-site form could post JSON with Basic credentials that a browser has cached.
  Mutations accept only Bearer.

## Left open

The admin token changes only with the cluster secret. [sandbox-access.md](sandbox-access.md) continues with derived tokens and grants.
