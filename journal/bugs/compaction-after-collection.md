# A compaction that committed after a collection lost a pushed object

An independent model-run test of forks found it: clones failed permanently after a cherry-pick from a deleted branch during `gc`.

The merge omitted the pushed copy of an object, because an older pack had one. The collection removed that older copy, because the
pushed pack had its own. Each checked only its input packs.

A merge now records the last collection of its version, and is discarded if another has committed since. That costs at most one
repeated merge for each collection. The test is `TestHost_Prepare_discardsACompactionThatWasPlannedBeforeACollection`.
