# A repeated restore left forks without their parent

- **Found by** an independent model-run test of restores, following the lead of another. 5c1499f does the same.
- **Symptom:** The import of a parent failed while its shard was unavailable. Its forks that inherit no layer of it were restored with a random `parent_id`, and the repeated restore exited with 0.
  `GET forks` and `retaining_forks` then omitted them, although two served a pruned secret. No ref or object was lost.
- **Cause:** A fork failed with an ancestor whose layer it needs, but took a failed parent for a deleted one. The sources of copied objects had the same mistake.
- **Fix:** A repository now fails with any ancestor, parent or source of copies whose failure is transient, so the repetition restores both.
- **Cost:** Those forks wait for the repetition.
- **Test:** `TestRestore_linksForksToAParentWhoseShardWasUnavailableAtFirst`.

## Open: a parent whose backup is damaged at first

A bundle that is absent or damaged for a while looks like one that is lost. Failing the forks would keep intact repositories from ever being restored, and a restore never changes an existing one,
so nothing was built. Purge such forks and restore again. `TestRestore_linksForksToAParentWhoseBackupWasDamagedAtFirst` is expected to fail.
