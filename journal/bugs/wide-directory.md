# A directory with 300,000 subdirectories could not be cloned

Found by an independent model-run stress test: a clone killed 320 workers, and a collection failed. The tree walk queued 216 bytes for every subtree of a directory at once.

Once 8,192 trees are pending, a directory is now suspended at an offset until its queued subtrees are done. Spilling the queue was rejected, because an interrupted history search keeps it in memory.

Cost: such a directory is read again for each batch of its subtrees.

Test: `TestTreeCollector_boundsPendingTreesOfAWideDirectory`.
