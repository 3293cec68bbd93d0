# Damaged bases

Both were found by overwriting random bytes in a third of a stopped node's files, after its repair and before its return.

## A damaged version number stopped a move

- **Symptom:** One shard stayed moving, and its snapshot failed every second with `has format version 47692`.
- **Cause:** A copy never replaces a database that a later release may have written, and some damage to the header looks like that.
  The rule protects a replica's only newer data. A base has none that is needed, and its other files are removed without this check.
- **Fix:** A replica without state replaces the file.
- **Test:** `TestRenameDownload_replacesAnUnknownVersionOnlyInABase`.

## A restart made a damaged pack count

Only memory recorded that a pack belongs to a base. After a restart it counted as present, so the move completed and the node that had the
intact pack removed it. When the other two nodes were then given up by `force-recover`, the pack was unreadable. That takes three faulty disks,
but the move should not have lowered the number of intact copies. A replica that opens without a catalog could hide its packs, but a new
follower's first packs look the same. So an empty file in the shard's directory now records the base, before the catalog is removed, and a sweep deletes it once
no pack is hidden. `TestKeepShardAsBase_hidesAFileAfterARestart` failed without it.
