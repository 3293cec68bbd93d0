# A damaged shared clone file was served for a second

- **Found by** a review of [extent-integrity.md](../design/extent-integrity.md), and reproduced on three nodes by flipping a bit through a mapping, which leaves the change time as it is.
- **Symptom:** The next eight clones failed in git with `inflate: data stream error`, although every replica was intact.
- **Cause:** A part of a [hot pack](../design/pack-streaming.md#hot-packs-in-the-page-cache) was trusted for a second after its verification.
- **Fix:** It is verified for each response, and the record of verifications is deleted.
- **Test:** `TestStream_Send_detectsDamageJustAfterTheVerificationOfAHotPack`.
- **Cost:** `bench burst --forks 600 --clients 8` made 208, 215 and 237 operations a second for each server core, instead of 252, 258 and 279,
  in alternating runs on a busy machine.

The same was suspected of mapped indexes. A worker already verifies the pages that it has read before a result leaves it
(`TestDamagedIndex_neverReturnsAnotherObject`), so nothing was changed there.
