# One table of references

## Problem

Six things kept a version of a repository: a fork's pin, its update pins, a direct claim, a recovery pin, an import's pin and a garbage mark.
Six functions added one and three removed one, each updating rows, the count of the version and `PinCount` itself. Garbage marks and
imports had only a count, so nothing could check that a count was right, and a new kind (Git LFS) would have been a seventh copy.

## Invariant

A reference is (repository, holder, version), and the holder's id has its kind. For each version, the count in table `q` is the number
of rows in table `p`, and `PinCount` is their sum. `addReference` and `removeReference` are the only writers. A fork's first, update and
claimed pins are all references of that fork; they differ only in whether the row has the lineage.

Compaction, collection, pruning, repair and salvage read only `q`, and are unchanged. The list of forks, the count of retaining forks,
lineage reviews and the reconciliation of pins read `p`, and select by kind. A backup stores no references, and a restore claims them again.

## Options

| Option | Result |
|---|---|
| A new table, and a sweep that moves every pin | Rejected. A node sends its rows to nodes of 06eae7c during an upgrade, and old logs replay, so both tables would need readers and writers |
| The version in every key, without the first row's list | Rejected. The order of that list decides which extents a bounded command drops first, so replay needs it. The lookup for each new fork would become a scan |
| **Table `p` as it is, with the kind in the holder's id** | Chosen. Recovery pins already had holders in the system shard, with kind 0, so every stored row is valid and nothing migrates |

From cluster version 5, garbage marks and imports have rows too. An older one has only its count until its holder removes it, which takes at most the
retention of unreachable objects or the 7 days of an import. A sweep that added those rows would delete no code, because replay needs the same case.

The holders keep their own state: `GarbageMark` in the record, and table `J`, which maps backed-up versions to restored ones. So the new
rows replace no data. They make the counts checkable, and they cost a row for each repository with garbage, which the reconciliation of
pins has to step over.

## Checks

6,000 random commands of versions 2 to 4 were replayed in release 06eae7c, and its 600 checkpoints equal ours byte for byte. The test keeps
their digest. The first comparison failed for another reason: every pin had the keys `LM` and `AD` with the value 0, because the
generator ignores `omitempty` for a type of another package. Each push's entry had `LM` too. They are omitted now.

## Adding a kind

Add it to `ReferenceKind`, give its holder an id with `newHolder`, and say in `isPinUnused` when the leader may remove it. Extents that a version
sees, as LFS objects would be, then stay for as long as the reference, and forks inherit them with their pin.

## Usage

`Repository.SumUsage` is the one sum that the gateway and the owner compare with the quota, with one term for packs and one for refs. The
owner checks a batch by applying its change to a copy of the record, with the function that the catalog uses. LFS adds a term to both.

The copied bytes remain two sums in the record. The plan was to mark inherited bytes in each pack, and to migrate old forks once. That was dropped:

- The marks would change the databases, the backups and every merge of packs, and give the same number. They cannot recover what old releases did not record.
- An owner of 06eae7c reads the two sums and their flag during an upgrade, and old logs add to them, so they would stay beside the marks.
- A restore can bring an old fork back at any time, so the two corrections have to run on demand. They now share one file and one actor method.
- The record of an old `keep_tags` fork looks like that of any new fork of one. A migration before each first write would cost those a call and a log entry, while the present check runs only before a refusal.
