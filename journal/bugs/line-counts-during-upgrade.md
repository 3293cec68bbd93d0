# `compare` called text files binary during an upgrade

An independent model-run test of operations compared through an upgraded gateway while the owner ran 679e562, which counts no lines.
An absent count means that a file is binary.

Refusing `compare` would fail requests in a rolling upgrade. So below cluster version 3 the gateway reads both versions of each file and counts the lines itself.
Cost: two reads for each such file, and a 503 for a page with over 64 MiB of changed files, until the upgrade is complete.

Test: `TestUpgrade_gatewayCompletesTheAnswersOfAReleasedOwner`.
