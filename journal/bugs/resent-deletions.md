# The shipped nginx applied a deletion twice

An independent model-run test of request histories broke nginx's connection to a node before the response to a purge. nginx repeats
a `DELETE` or `PUT` by default, and the copy purged the older, restorable repository of that name.

The first fix gave these requests nginx's request id as their `Idempotency-Key`, and kept the repetition. [That was not enough](nginx-copy-refused.md), so
`deploy/nginx.conf` no longer repeats them.

Test: `TestShippedNginx_appliesAResentDeletionOnce`.
