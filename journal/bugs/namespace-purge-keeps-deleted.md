# A namespace purge left the deleted repositories restorable

- **Found by:** an independent test of the command line.
- **Symptom:** After `repo delete --namespace eval`, the same command with `--purge` reported 0, and `repo restore` brought a repository back.
- **Cause:** Both the plan by name and the jobs listed only live repositories.
- **Invariant:** A purge ends every repository of the namespace that last became live before its plan, unless it reports it as skipped. No copy of the request touches a later one.
- **Fix:** A purge reads the usage after its listing, and runs jobs if a repository is restorable. A job visits every holder of a name, at most 256 deletions in an entry.
  A deleted repository with a protection needs `--force`, like a live one.
- **Rejected:** Deriving the flag from `RestoreWindow == 0`. A plain deletion that read the window at cluster version 5 and proposed at 6 would have ended all windows.
- **Cost:** One more broadcast read for each purge of a namespace. It needs cluster version 6.
- **Test:** `TestDeleteNamespace_endsTheRestoreWindowsWithPurge`.
