# A full repository refused LFS objects that it had

- **Found by** an independent model-run test of Git LFS.
- **Symptom:** At its quota, a repository could not move a ref with git-lfs installed. A repeated upload got 413.
- **Cause:** The upload batch writes a protection of 33 bytes, which the quota refused. The gateway checked an upload's size before anyone looked for the object.
- **Invariant:** Only a request that stores an object or a ref is refused for the quota.
- **Fix:** Protections count, but are never refused. An upload beyond the quota is verified and acknowledged if the object is stored.
- **Rejected:** Answering without a protection. A collection could then free both the object and the space for its pointer.
- **Cost:** A full repository can grow by one index entry for each stored object and hour.
- **Test:** `TestLFS_fullRepositoryConfirmsItsStoredObjects`.
