# A returning node's placement update crashed the survivor at every start

Superseded by [banned disks](../design/banned-disks.md).

- **Found by** an independent model-run test of forced recovery.
- **Symptom:** A node that returned after `force-recover` sent changes that named a node of the dropped history. The survivor stored them, and panicked on the missing record.
- **Cause:** Updates are matched by version number only, and the returning leader had planned on top of both histories.
- **Fix:** A node ignores an update whose shards name an unknown node.
- **Test:** `TestDirectory_ignoresAnUpdateThatNamesAnUnknownNode`. The race itself showed in about one run of three.
- **Cost:** None measured.

## The ignored update froze the map

- **Found by** an independent model-run test of that fix.
- **Symptom:** Ready nodes ignored every later update, and kept accepting a retired admin token.
- **Cause:** The returning leader copied the recovered map into its dropped log and added versions to it. Nodes that cached those never received the survivor's records of lower versions.
- **Fix:** A leader does not change a map of a later epoch than its log, unless the operator has forced that log to continue. A node that still has to ignore an update requests the whole map.
- **Tests:** `TestService_UpdateMap_doesNotContinueARecoveredMapFromADroppedLog`, `TestDirectory_requestsTheFullMapAfterAnIgnoredUpdate`.
- **Cost:** If the survivor is lost, such a leader changes no placement until shard 0 is force-recovered again. Its log says so.
