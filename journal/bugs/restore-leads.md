# Two leads about restores that did not repeat

An independent model-run test reported files that outlived a purge after interrupted restores, and 504 for pushes to restored forks.

Two runs on three nodes restored a tree of 150 repositories, and killed the command four times.

- The first run then finished the restore. Of 600 pushes, with rewinds and stale old ids, none got an unknown outcome. No database or pack remained on the inspected node 70 s after the purge.
- The second run abandoned it, and 19 more files remained. That fits the 7 days for which an unfinished restore keeps its data, and may be what the test saw.
