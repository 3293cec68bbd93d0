# The check of `blobs/` missed some faults

What this entry leaves open has since been [fixed](../design/failing-disks.md), and its probes and their tests are replaced.

- **Found by** an independent model-run test of the [handover after a failure of `blobs/`](unwritable-extent-directory.md).
- **Symptom:** With a regular file in place of `blobs/tmp` or of a shard's directory, or with `chattr +a`, the node kept its leaderships, and 5 of 20 large pushes failed.
- **Cause:** The check skipped every regular file below `blobs/`, and tried a creation only if `access` reported a missing permission.
- **Fix:** It skips only the name of a shard that the process has not written, and tries a creation after every error but a missing path. With either regular file, 20 of 20 pushes succeeded.
- **Test:** `TestCheckDirectories_failsForARegularFileInPlaceOfAUsedDirectory`.
- **Open:** A fault that `access` does not report, such as an append-only directory, and a file in place of a directory that was last written before a restart.
  The first needs a creation and a removal in every directory in every check, which was not built. `TestCheckDirectories_failsForARegularFileInPlaceOfADirectoryOfAnEarlierProcess` is the expected failure.
