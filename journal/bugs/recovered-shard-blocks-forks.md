# A shard that was once recovered blocked its forks whenever it had no leader

## Problem

An owner [checks each inherited layer once in each epoch](../design/banned-disks.md), and remembers that in memory. Only the leader
answered the check. So after one forced recovery or forced removal, each later outage of that shard refused pushes to
forks whose owner had restarted, or had not yet seen their layer.

## Invariant

A layer that a replica of the shard has applied exists, if that replica is not banned and has entered the epoch that the placement map names.
A recovery continues from the best log of all survivors, so it drops no entry that one of them has applied. The epoch excludes an
old copy of a disk, and a disk that an earlier release dropped without a ban. A replica that lacks the layer proves nothing, so the push then gets 503 as before.

## Options

| Option | Verdict |
| --- | --- |
| Ask the replicas after the leader has not answered for 4 s | Chosen. The first push on each layer waits that long, once for each owner |
| Ask the replicas first | The map lags behind a recovery while shard 0 has no leader. An old copy of a disk could then overrule a working leader |
| Store the checked epoch in the fork | Needs a log entry for each fork and epoch, and misses the forks that get no write before the outage |
