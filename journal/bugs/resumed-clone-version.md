# A resumed clone was planned on a later version

- **Found by** a model-run review of the documented limits.
- **Symptom:** A clone that lost the node with its derived pack failed if a tag update or a compaction had followed its start.
- **Cause:** The gateway [plans the request again](../design/derived-clones.md#losing-a-derived-pack-during-a-clone), and the owner used the current version, which gave other bytes.
- **Fix:** A plan names its version, and the gateway asks for that one first. The token is checked again, and a version from before a collection is refused.
- **Tests:** `TestCrash_resumesSlowCloneFromRebuiltPack`, which now pushes a tag during the clone, and `TestHost_Fetch_repeatsThePlanOfTheResumedVersion`.
- **Cost:** One optional field in the call and one in the response. Earlier releases ignore both.
- **Regression:** An independent model-run review found that the old plan still opened after a compaction had removed its files, so the current version was never tried.
  It now follows 5 s without progress (`TestStream_Send_skipsTheFirstVersionIfItsPlansMakeNoProgress`). A clone that no plan can continue fails 5 s later than before.
- **Open:** Nothing pins that version. A checkpoint prunes it after 16 later writes, a compaction's input files are removed, and a collection or a new lineage replaces it.
  A pin would cost every clone a log entry, and would let a stalled client delay the erasure that a prune promises. The client gets an error and no wrong pack.
  The test is `TestHost_Fetch_knownIssueCannotRepeatThePlanOfAPrunedVersion`.
