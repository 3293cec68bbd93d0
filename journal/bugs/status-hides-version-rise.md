# The status hid the rise of the cluster version

An independent model-run test of the operator's tools filled the disk of an upgraded node, which then could not store version 4.
The status shows the lowest version of the responding nodes, so it showed 3 and suggested that a rollback was still possible.
Only live members count now. No cost.

Test: `TestSummarizeCluster_failedNodeDoesNotHideTheRiseOfTheVersion`.
