# A healthy fork was told that it can only be deleted

An independent model-run test of forks found it. A worker call was repeated with a lineage that the fork had released meanwhile, and any missing layer
was reported as the final loss of a forced recovery.

The owner now checks the layers of the current lineage, and otherwise answers with a retryable error. The test is `TestLostLayers_affectOnlyTheForksThatInheritThem`.
