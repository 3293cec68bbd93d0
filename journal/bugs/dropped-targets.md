# Expired events ended the retention of a commit

The documents admitted it, and an independent model-run test reproduced it: a branch was restored and deleted again, 8 MiB of ref events followed, and the
commit was collected early. The collection took expired events for the absence of any.

Postponing the collection would starve every busy repository, and keeping the events has no bound. A database now has one row for each object that
a deleted or forced ref has left since the garbage mark. That costs about 50 bytes for each such object, and needs cluster version 4.
The test is `TestHost_Compact_keepsDroppedTargetsWhoseEventsHaveExpired`.
