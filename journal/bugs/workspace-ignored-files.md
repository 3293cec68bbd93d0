# Workspaces deleted and uploaded ignored files

Found by independent model-run tests of the connectors and of public bug reports.

**Invariant:** git decides what is ignored. No file that git ignores, or ignored when a restore began, is uploaded or deleted.

| Trigger | Result | Cause | Fix |
|---|---|---|---|
| A sparse checkout without its `.gitignore` | A save uploaded `.env`, and a restore without `--force` deleted it | Our own listing ran `check-ignore --no-index`, which misses rules that only the index has | Files come from `git ls-files --others --exclude-standard`. The walk only adds types, empty directories and omissions |
| A restore removes an ignore rule and is interrupted | Its repetition deleted the file | The second scan saw the new rules | The restore first writes the ignored paths to a protection list |
| The same restore completes | The next save uploaded the file | The same | The list keeps what git no longer ignores. Saves omit and name it until `git add` |
| `--force`, with an ignored file at a saved path | The file was overwritten | By design | It is moved to `.git/gitfleet-displaced-*` |
| The saved index tracks the path of an ignored file, but has no file there | The file became a change, and was uploaded. The seeded test found this in the first fix | Only saved files were compared | The same |

The scan of a save, the scan of a restore and the check for local work read the list. Only a restore writes it, and a tracked file is never affected.

Appending the paths to `.git/info/exclude` was rejected: a `!` rule in a `.gitignore` overrides that file, and all working trees share it.
Refusing a forced restore over an ignored file was rejected, because it could not repeat a restore that had written such a file itself.

Tests: `TestWorkspace_obeysTheIgnoreRulesOfASparseCheckout`, `TestRestore_protectsFilesWhoseIgnoreRuleItRemoves`,
`TestRestore_movesAnIgnoredFileWhosePathItNeeds`, and the seeded `TestWorkspace_losesAndLeaksNothing`.
[The design](../design/workspaces-follow-git.md) has the cost.
