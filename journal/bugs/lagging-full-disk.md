# A lagging node with a full disk never freed it

- **Found by** an independent model-run test of disk faults.
- **Symptom:** The node kept purged data and stayed behind.
- **Cause:** Copying a snapshot needs 512 MiB, but garbage was removed only after the installation.
- **Fix:** Below that watermark, the files of repositories that the fetched catalog has released are removed first. Garbage of live repositories still waits.
- **Tests:** `TestRemoveReleasedFiles_requiresALaterSnapshot`.
- **Cost:** A forced recovery on that replica before the installation lists those purged repositories without their data.
