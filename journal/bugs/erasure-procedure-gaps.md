# The erasure procedure failed in a busy namespace

The search and the count were right. Following the manual's steps on a cluster with ordinary traffic showed four other faults.

| Fault | Evidence | Fix |
|---|---|---|
| The holder was a deleted repository whose name had been reused. The documented purge destroys the new repository, and leaves the secret | The response had only the name | `holder_repos` has the id, and `repo delete` takes `--id` |
| A deleted restricted fork kept the secret on disk, and no step named it to a namespace token | The search was empty, and the prune had only a count, which written forks also raise | `retaining_deleted_forks` |
| A repository that was purged during the search became `unsearched`, so the command kept failing | 6 of 9 searches of 600 forks, beside 6 clients that forked, committed and purged | After a failed lookup, the owner reads the name's records again, and searches those if they differ |
| Each prune read every record of the cluster | A repository without forks: 2 ms, and 42 to 74 ms beside 100,000 unrelated forks on one node | A shard remembers that it has no restored fork |

## Options

Putting deleted forks into `retaining_fork_names` was rejected, because programs purge those names.

An index of restored forks would end the scan in every case, but needs a migration. Instead the catalog keeps, in memory, the index of the last
command that stored such a fork, and a leader skips the scan while that index and its term are those of an empty scan.
So a shard that has a restored fork still scans for each prune, and all shards do for a restored repository.
