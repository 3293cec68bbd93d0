# A returning node's placement update crashed the survivor at every start

- **Found by** an independent model-run test of forced recovery.
- **Symptom:** A node that returned after `force-recover` sent changes that named a node of the dropped history. The survivor stored them, and panicked on the missing record.
- **Cause:** Updates are matched by version number only, and the returning leader had planned on top of both histories.
- **Fix:** A node ignores an update whose shards name an unknown node. Other updates of the dropped history are still accepted, which is part of the known issue of returning nodes.
- **Test:** `TestDirectory_ignoresAnUpdateThatNamesAnUnknownNode`. The race itself showed in about one run of three.
- **Cost:** None measured.
