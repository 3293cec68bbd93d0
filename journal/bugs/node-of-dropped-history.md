# The status listed a node that `remove` did not know

- **Found by** an independent model-run test of forced recovery.
- **Cause:** The node had joined in the dropped history. A returning node kept its record in the cached map, which the status reads, while `remove` read only the committed map.
- **Fix:** `remove` and `drain` also accept a record of the leader's cached map, and commit it.
- **Test:** `TestService_RemoveNode_removesANodeOfADroppedHistory`.
