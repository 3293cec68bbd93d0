# `search` missed matches in lines above 1 MiB

A lead from a model-run reading of the code, confirmed by the test. A long line was searched in parts of 1 MiB, so a match across two parts was missed, and `^` and `$` matched inside the line.

The parts now go to a temporary file, and the line is searched whole. Overlapping the parts was rejected, because a match of an expression has no maximum length.

Cost: temporary disk space of the line's size.

Test: `TestDiffsAndSearches/lines`.
