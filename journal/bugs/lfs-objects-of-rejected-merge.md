# A rejected merge left LFS objects and changed a setting

- **Symptom:** A merge from another repository got 409 for a conflict. Its LFS objects were in the target all the same, counted against the quota for a day, and had turned on `require_lfs_objects`.
- **Cause:** The objects have to be stored before the commits, and were uploaded before anything was decided.
- **Fix:** If the target lacks an object, the gateway first pushes the merge as a dry run. Only if that passes does it copy the objects and push again.
- **Rejected:** Letting only the merge's effect turn the setting on. The objects would still stay, and a later push that finds them stored would never turn it on.
- **Cost:** Such a merge sends its Git objects twice. Not measured. A merge without missing LFS objects is unchanged.
- **Remaining:** A merge that fails after its dry run, because the branch has moved, the quota is reached or a pointer has no object, leaves its objects like the upload before a rejected push.
- **Test:** `TestLFS_rejectedMergeCopiesNoObject`.
