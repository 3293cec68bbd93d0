# The shipped nginx applied a deletion twice

An independent model-run test of request histories broke nginx's connection to a node before the response to a purge. nginx repeats
a `DELETE` or `PUT` by default, and the copy purged the older, restorable repository of that name.

`deploy/nginx.conf` now gives these requests its request id as their `Idempotency-Key`, unless they have one. `proxy_next_upstream off`
would also have stopped the harmless repetition after a refused connection.

Test: `TestShippedNginx_appliesAResentDeletionOnce`. Cost: an idempotency record for each such request.
