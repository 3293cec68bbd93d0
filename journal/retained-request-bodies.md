# Unread responses kept their request bodies in memory

**Found by** an independent model-run test of overload. 150 `ls-refs` requests of 16 MiB (20 KB in gzip), whose responses nobody read,
took a node with `--memory-bytes=2GiB` to 2,458 MiB.

**Cause.** Before it waits for a client, a request exchanges its `bytes` permit for a `transfer` permit of the size that its caller
names. Only the pack response named the body. By reading the code, short listings, small packs and the response to a REST commit
had the same omission.

**Fix.** The reservation remembers the size of the body that it has read, and adds it to every transfer. A small response to a body
above 64 KiB takes a transfer too. A long listing drops the body and keeps only the prefixes that match a ref.

Charging the body and all prefixes of a listing was tried first. The requests of the reproduction then filled the `transfer` queue, and it had not finished after three minutes.

**Test.** `TestReservation_SendBytes_chargesRequestBodyWhileClientReads`, `TestRefListing_Compact_keepsOnlyMatchingPrefixes`.

**Cost.** Such a request takes one more permit, and can get 429 or lose its connection when its repository holds most transfers.
