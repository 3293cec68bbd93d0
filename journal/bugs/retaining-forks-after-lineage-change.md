# A prune named forks that had no removed object

- **Found by** a model-run review of the documented limits.
- **Symptom:** The first prune of a `keep_tags` fork, or of a flattened restricted one, named all its forks as retaining, even those from before the secret.
- **Cause:** Such a prune rewrites the lineage. The collection took every new lineage for a loss of inherited objects, which all versions have.
- **Fix:** It checks whether each inherited object is still visible in the result. If so, it searches the pinned versions for the repository's own garbage, as other collections do.
  That alone omitted an older fork when a second prune removed what the first had copied. The copy now has the ordinal of inherited objects, as after a flattening.
- **Tests:** `TestHost_Compact_countsOnlyVersionsWithARemovedObjectAfterALineageChange` and `TestHost_Compact_countsAVersionThatInheritsWhatAnEarlierPruneCopied`.
- **Cost:** Such a prune looks up each inherited commit and tag once more.
- **Open:** A merge from the parent adds inherited objects that earlier versions lack. A prune that hides one of those still names all forks. A database does not
  store the lineages of its earlier versions, and a fork that is wrongly omitted would conceal a secret. The test is `TestHost_Compact_knownIssueCountsAForkFromBeforeAPrunedMerge`.
