# The main job was refused beside six tenants

**Found by** `bench neighbours` ([uncharged-work.md](../design/uncharged-work.md)), in one of three runs for each of `fork-chains`, `creation-storm`,
`many-file-commits`, `code-searches`, `ref-churn` and `many-refs`.

**Not reproduced.** One run of those six on three nodes and two cores (`--files 256 --commits 20 --warmup 2s --duration 6s`) refused or failed no request of
the main job, which ran at half of its peak. Its p99 rose 1.8 to 9.1 times. Three of the six earlier windows had been slow before the tenant began, so
the main job may have overloaded the cluster by itself. That is not confirmed, and nothing was changed.

A slow reader of a content response could hold a worker for an hour. That is [fixed](slow-reader-holds-worker.md).
