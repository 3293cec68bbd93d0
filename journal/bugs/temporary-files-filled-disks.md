# Archives, spools and the rewriting of old packs filled every disk

- **Found by** independent model-run tests of limits and of earlier leads.
- **Symptom:** Archive downloads with a read token grew a cache of 512 MiB to 3.7 GiB. A push that did not fit took its gateway to 0 bytes. After an upgrade, 14 replaced packs stayed open and filled the disks. Other namespaces got 429 each time.
- **Cause:** None of these writers checked the free space. The cache counted its own extents only once they were finished, and then kept them for a minute. `install` left a replaced file among the open ones.
- **Invariant and fix:** See [disk reservations](../design/disk-reservations.md). A shared extent never takes the cache beyond `--cache-bytes`, and an archive that does not fit is streamed. Pulls, one-off packs, cached chunks and spill files had the same mistake.
- **Tests:** `TestArchivesStayWithinTheCache`, `TestCreateLocal_keepsSharedExtentsWithinMaxBytes`, `TestSpool_stopsBeforeItsNodeRefusesWrites`, `TestPull_stopsAtItsWatermarkAndLeavesNoFile`, `TestAccept_needsSpaceAndFreesTheReplacedFile`, `TestBuffer_failsIfTheDiskRefusesAReservation`.
- **Cost:** Below 2 GiB free, shared results are built only while the cache has under 64 MiB, so requests compute more. Below 1 GiB plus one pack, the rewriting of old packs waits.
