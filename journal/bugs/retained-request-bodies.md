# Unread responses kept their request bodies in memory

**Found by** an independent model-run test of overload. 150 `ls-refs` requests of 16 MiB (20 KB in gzip), whose responses nobody read,
took a node with `--memory-bytes=2GiB` to 2,458 MiB.

**Cause.** Before it waits for a client, a request exchanges its `bytes` permit for a `transfer` permit of the size that its caller
names. Only the pack response named the body. A listing still referenced it through the closure of its keepalive timer. By reading the code,
small packs and the response to a REST commit had the same omission.

**Fix.** The reservation remembers the size of the body that it has read, and adds it to every transfer. A small response to a body
above 64 KiB takes a transfer too. A fetch response without a pack is sent after the body has been dropped.

Charging alone bounded the memory, but the requests of the reproduction then filled the `transfer` queue and waited 30 s each. Reducing the parsed
prefixes of a long listing changed nothing and was reverted: the owner never leaves a request of that size to the gateway.

**Tests.** `TestReservation_SendBytes_chargesRequestBodyWhileClientReads`, `TestService_Serve_dropsRequestBodyBeforeSendingAListing`.

**Cost.** Such a request takes one more permit, and can get 429 or lose its connection when its repository holds most transfers.
