# An expired attempt consumed the upload of a slow push

- **Symptom:** A push whose pack took the owner over two minutes got 503 after six uploads and 758 s, if its shard had 32 other writes meanwhile. Nothing was applied.
  Without those writes, and with the fix, it succeeds after one upload.
- **Cause:** The gateway chooses an attempt's base before the upload. The owner checks the attempt's age before it claims the upload, and the gateway
  then sends a new attempt for the same upload. That check counted 1,024 newer records, and relied on the catalog keeping 1,280. Cluster version 5 keeps
  only 32 aged ones, so an attempt passed the check, claimed the upload, and was refused when its entry was applied. That released the upload,
  and the next one took as long. The other pushes of its batch were refused with it, and repeated.
- **Fix:** `CheckAttemptStart` also refuses a base below the floor of the records, so it does not depend on how many are kept.
- **What remains:** If a node fails while it has a push that began over a minute earlier, 32 other writes of the shard suffice to make the outcome
  unknown, where it took 1,280. `gitfleet proxy` chooses the attempt before it sends the body, so this affects its slow pushes most.
- **Test:** `TestAttempts_areDroppedByAge`.
