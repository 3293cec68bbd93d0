# `compare` missed renames and counted lines of binary files

Found by an independent model-run test of content reads, with `git mv` of a package. Empty files and submodules were no rename candidates, and equal ids gave 0 lines without a look at the content.

Both are now paired, and the first 8,000 bytes decide whether counts are present. Empty files make ties common, so equal files are paired in Git's order.

Cost: one read for each renamed file of a page.

Test: `TestDiffsAndSearches/renames`.
