# `repo import --prune` ignored a source without refs

An independent model-run test of the clients refreshed from an empty source with `--force --prune`. The command exited with 0 and deleted nothing,
because it skipped the push. It now pushes. If the repository has its default branch, which no push can delete, it fails before any change.

Test: `TestImportPrunesOrRefusesForSourceWithoutRefs`. No cost.
