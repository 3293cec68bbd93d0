# The first read of a fork with renamed refs causes an OOM kill

- **Found by** an independent model-run test of the [fixes for large lineages](superseded-refs.md). 5c1499f has it too.
- **Symptom:** A repository had 100,000 refs of 83 bytes. Its fork renamed 75,000, and the fork of that one all. Listing the refs of a further fork caused an OOM kill in 3 of 3 runs. The node repeated the call, and no client got an error from the kill.
- **Probable cause:** `loadLayer` needs three copies of the last layer while `loadInheritance` holds the older ones. These sum to 82 MiB, and the runtime of an exclusive worker has 80 MiB. No heap profile was taken.
- **Open:** No fix was tried, because no time remained to test one.
- **Test:** `TestHost_loadInheritance_fitsRenamedRefsInAnExclusiveWorker`, an expected failure. It checks that sum, and does not cause the kill.
