# A tree deeper than 2,048 levels passed on top of an old index

The journal admitted it, and the test reproduces it. A tree whose index had no height was assumed to be 64 levels below the limit.

Such a tree is now measured, and so is one whose recorded height may derive from that assumption. The worker's object cache keeps the results.

Cost: the first push that links a directory of an old pack reads the trees below it, once for each worker.

Test: `TestIndexPack_measuresTreesOfOldIndexes`.
