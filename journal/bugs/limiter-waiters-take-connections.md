# One namespace's backlog in the limiter took all connections of a node

**Found by** an independent model-run test of the limits.

**How it showed.** 150 pollers listed their namespace with a timeout of 100 ms. After 5 to 7 s, all 6,666 connections of the node waited in the limiter, and other clients were refused.

**Cause.** The limiter bounds its waiters by cost, not by number. Each keeps a connection that cannot be evicted, also after its client has left.

**Invariant.** The requests that wait for the limiter at a gateway hold at most half of its connections, and those of one namespace at most a quarter.

**Fix.** `admission.waiterTable` counts them. A read of all shards also stops waiting when its client disconnects.
My first version refused every request of a namespace at its bound. One agent could then have blocked the other agents of its namespace, so now only a request that would wait is refused.

**Test.** `admission.TestReservation_waitersOfANamespaceLeaveConnectionsToOthers`.

**Cost.** Four atomic additions for each request. Beyond the bound, a request gets 429 instead of waiting.
