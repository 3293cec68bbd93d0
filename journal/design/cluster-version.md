# Upgrades and the cluster version

Its support for several releases is superseded by [the upgrade policy](upgrade-policy.md).

## Problem

Release 0b2bdf3 had version numbers in every format, but no moment at which a node could start to write
a new one. Its replicas skip unknown MessagePack keys, so a new command would have applied on some
replicas and not on others, without an error. Nothing tested that a later binary opens its data.

## When the version rises

| Option | Verdict |
| --- | --- |
| An operator's `finalize` command | Keeps a rollback possible, but the fixes that need version 2 stay off on every cluster whose operator forgets it |
| One version per shard, from its voters | Gateways, forks and cache peers cross shards, so most callers would need the minimum over all nodes anyway |
| Each node's supported version in its placement record | A replica of 0b2bdf3 drops the key when it applies the update, so the system shard itself would diverge |
| Supported versions only in reports, and one field in the map that is first written by the rise (kept) | No old node ever has to keep a key. A new placement leader waits for one report from each member |

A member that is down prevents the rise, even after its replicas were replaced. It could return with the old
binary, and nothing tells that from an upgrade in progress.

## Keeping the old release out

The released binary cannot be changed, so each check uses something that it already does.

| Case | Check |
| --- | --- |
| Its data directory saw the rise | `format.json` has version 2 |
| Its directory is empty, or was last used before the rise | Raft messages do not pass through placement, so it could vote or copy a snapshot. Every certificate of 0b2bdf3 has the serial number 1, which now means the supported version, and peers refuse the connection |
| It keeps retrying | A seed answers with the code for a duplicate node name, the only one on which 0b2bdf3 exits, and a message that names both versions |
| It was downgraded between its last report and the rise, and is already connected | Its next report is refused in the same way. An entry that starts with 2 makes it panic instead of skipping keys |

## Log commands

A list of new keys, extended with each change, fails silently when someone forgets it. The list of the
keys of version 1 never changes, so `Command.SetVersion` compares against that, by reflection. It runs only
while the cluster is at version 1. Its cost was not measured.

## Unknown versions

0b2bdf3 replaced a database or extent of a later version from a peer, appended its journal frames to such a
database, and removed a log segment whose header had another layout. The version fields of databases and
extents have no checksum, so a flipped bit there cannot be told from a later release. That case now needs an
operator, who removes the file. Counting 0 and values above 65535 as damage keeps zeroed and overwritten headers
repairable, and leaves 15 bits of each file that are not.

## The test

The first version waited for idle checkpoints, which start after 20 s, three times in each test. It now fills
a 1 MiB log. Building the release with `-trimpath` made a first run 90 s longer on a busy machine,
because no package, not even SQLite, was then shared with the build cache of the checkout.

## Version 3, and the end of version 1

A rolling upgrade is now needed only from 679e562. Every branch that wrote version 1 could go if no node ever runs at it.

| Option for a directory at version 1 | Verdict |
| --- | --- |
| Refuse it, and require a stop at 679e562 first | Data of 0b2bdf3 would not open |
| Serve nothing until placement has raised the version | Needs the old election rules for the system shard, and never ends if a member is gone |
| Store version 2 when the directory is opened (kept) | The existing certificate check then excludes 0b2bdf3, and a leader of 679e562 already adopts a reported version |

That has one hazard. A seed answers an outdated caller with the code on which it exits, so one node that is upgraded by mistake
could stop a running 0b2bdf3 cluster. That code is now used only after the map has risen. The upgraded node stays unready and
logs the reason, and the others keep serving.

The catalog still applies a version 1 command as 0b2bdf3 did, because another replica may have that result in its checkpoint.
`Command.SetVersion` now compares against the keys of version 2.

A running release stores table `c` for about 20 ms, and only for more than 256 extents of one repository. The upgrade test cannot stop
it there, so the catalog has a checkpoint that the code of 679e562 wrote as test data. All other formats come from real nodes, and the test reads their
checkpoints to prove it. The clean stop and the crash share one data set, which pays for the second release.
