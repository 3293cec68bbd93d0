# The refusal of a hidden object takes longer

- **Found by** a model-run review of [restricted forks](../design/restricted-forks.md).
- **Symptom:** A client that times the refusal of a guessed id learns whether the parent has that object.
- **Cause:** An unknown id misses the indexes, while a stored one starts a search of the visible history.
- **Open.** Two fixes were rejected without being built. Searching for unknown ids too would make the `have` lines and new objects of ordinary requests walk the
  whole history, and an index hit would still differ from a miss. An index of only the visible objects needs that walk before each fork returns.
  Constant time therefore conflicts with instant forks that share their parent's packs.
- **Test:** `TestView_knownIssueRefusesAHiddenObjectWithMoreWorkThanAnUnknownOne` compares the accounted work, and is expected to fail.
