# One read token could stop the cluster, even after its revocation

**Found by** an independent model-run test of tokens, with the default 8,192 shards.

**How it showed.** 200 concurrent `DELETE /v1/tokens/self`, of 200 tokens or of one revoked token, made every push time out and each node grow to 6 GiB.
32 clients that polled a listing with a revoked token slowed the pushes of other namespaces a hundredfold.

**Cause.** A revocation started a goroutine and a proposal for every shard at once, also where the token was revoked already, and was charged like a creation.
Any error of a batch, even `Unauthenticated`, made a listing call each shard separately.

**Invariant and fix.** See [the design](../design/broadcast-admission.md), which lists every such operation. A revocation now continues after its client has disconnected,
because with bounded concurrency a disconnection would otherwise leave it partial. A self-revocation that some shards refuse and others apply gets 504 instead of 401.

**Tests.** `router.TestBroadcasts_endAtAFinalError`, `router.TestBroadcasts_boundTheirCallsToSingleShards` and
`gateway.TestBroadcasts_ofOneNamespaceAreBoundedAndLeaveSlotsToOthers` run each operation with 8,192 shards.
`owner.TestRevocation_commitsAnEntryOnlyInTheShardsThatLackIt` counts the entries.

**Cost.** A gateway runs one revocation of a namespace token for each namespace at a time, and answers 429 after 10 s of waiting.
Under load, the usage and the audit log of a namespace now wait for the limiter like a listing.
