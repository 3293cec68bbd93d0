# The first read of a fork with renamed refs causes an OOM kill

- **Found by** an independent model-run test of the [fixes for large lineages](superseded-refs.md). 5c1499f has it too.
- **Symptom:** A repository had 100,000 refs of 83 bytes. Its fork renamed 75,000, and the fork of that one all. Listing the refs of a further fork caused an OOM kill in 3 of 3 runs. The node repeated the call, and no client got an error from the kill.
- **Cause:** While `loadInheritance` held the older layers, the last one existed as its payload, as a list of entries with a string for each name, and as the run built from that list.
- **Fix:** A delta's refs are decoded straight into a run, and encoded from one. The bytes on the wire are unchanged. The script's listing took 0.8 s without a kill, instead of 1.7 s with one.
- **Tests:** `TestHost_loadInheritance_fitsRenamedRefsInAnExclusiveWorker` adds the decoder's allocations to the retained layers, and does not cause the kill. `TestRun_hasTheEncodingOfItsEntries` checks the format.
