# A backup of cluster version 5 was not restored correctly before the rise

Its records can have the keys `RO`, `AD` and `LM`. An owner of 06eae7c dropped them, so a repository lost `landing: rebase` without an error.
An upgraded owner removed only `RO`, and its log command is refused with either of the others.

The gateway now decides, because only it is upgraded whenever the keys arrive. Below version 5 it removes the root id, the open adoptions and an explicit `merge`, which leaves what 06eae7c would have created.
It refuses a repository with `rebase`, and the restore continues with the others. A gateway of 06eae7c still drops the keys, so the changelog says to restore after the rise.

`TestBackup_ofVersion5IsRestoredBeforeTheRise` covers both kinds of owner.
