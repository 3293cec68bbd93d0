# Namespaces of millions of repositories

## Problem

The user may keep 40 million repositories in one namespace. Its usage read every record and called `stat` on every database.
A request deleted 1,000 repositories with one call and one log entry each, so 40 million took 40,000 requests.

## Usage

**Invariant:** a shard's counters equal the sum of one function over its records, and a record's `Files` equals the sum over its extent rows.

Pushes, compactions, collections, flattenings, restores, imports, expiries and pins all change those rows. A call in each of them would
sooner or later be forgotten, so the counters observe the two tables where rows are written, and settle at the end of each command.
A property test compares them with a scan after every command. Snapshots, repairs and forced recoveries carry them like any row. A backup omits them.

| Option | Verdict |
|---|---|
| Counters in the leader's memory, filled by a scan | Not built. Every failover and restart would scan 200,000 records on each node |
| The size of the database file in the counters | Impossible: replicas checkpoint at different times, so that size is not replicated state. `disk_bytes` now omits refs, events and free pages, which the changelog says |
| Counting all older records in the first entry of cluster version 5 | Not built. It would hold a shard's lock for seconds |
| A page of 256 older records with each command, in the order of their ids | Chosen. A query scans the rest, so the answer is complete during the upgrade too |

A query still reads one cached row in each shard. It shares the listing's [confirmation](listing-bounds.md), and wakes no group.

## Deletion

**Invariant:** no copy of a request deletes a repository that became live after its plan was recorded, whether by a creation or by a restore.

The old plan listed 1,000 ids. A job's plan has the applied index of each shard with a live repository, and each record has the index at which it became live.
An entry deletes the next 256 names up to that index, with an audit record and a feed event for each. The job's counts are a row of the shard, so a copy of the request reports the same ones.

| Option | Verdict |
|---|---|
| A time as the limit | Not built. A wrong clock would delete a later repository |
| A job that continues after the response | Not built. `has_more: false` would need polling, a revoked token would go on deleting, and clients already repeat the request |
| Five seconds from the start of the call | Replaced. Each request begins a new job, so enough protected repositories would have used up every request. The five seconds now start at the first deletion |

A forced recovery can reuse log indexes, so the plan names the epoch, and a job of another epoch only asks for a new request.
Up to 1,000 repositories are still deleted by name. A cluster at version 4 needs that path, and it touches only their shards.

## Revocation, which still writes to every shard

Each shard checks a namespace token's revocation when it applies a write, so it needs an entry. The admin token's revocation now takes one for the token and its family, instead of two.

| Option without an entry for each shard | Why it was not built |
|---|---|
| One shard holds the list, and each new leader fetches it | Exact, but nearly every agent's token has a family. While that shard is leaderless, no other shard could finish a failover |
| Every node stores the list before the acknowledgment | Among 1,000 nodes one is usually down. Without a lease, it could return and serve with a follower that was down too |
| A majority of each group's nodes stores the list, and term reports, acknowledgments and votes carry its version | Exact, and the right design. It changes Raft's messages, promotion, forced recovery and the rule for stale disks, and needs its own model check |

On 1,000 nodes each leads eight shards, so the entries share one log sync. The cost shows on a few nodes with thousands of shards each.

## Measurements

These are single runs of three nodes on four cores of an overloaded machine, with 8,192 shards and 250,000 empty repositories.

| | Before | After |
|---|---|---|
| Usage, ms | 264, 409 | 192 at first, then 26 to 51 |
| Repositories that one request deletes | 1,000 | 64,904 in 5.9 s; 60,894 in 6.3 s |
| Revocation by the admin token, s | 1.1 to 2.4 | 0.63 |
