# An agent that never pulled stored its large commits again with each landing

Git omits from a push only what is behind an advertised commit that it has. An agent that does not pull has only its base, so each landing
sends all of its commits. The server copies the new objects out of such a pack if they fit in 64 KiB, and otherwise stores it whole.
The upload was linear in the number of landings, and the stored bytes, which count against the quota until a collection, were quadratic.

| 12 landings of 300 KB, beside 2,000 small REST commits | Last upload | `size_bytes` |
|---|---|---|
| Before | 3.44 MiB | 31.4 MB |
| After | 293 KiB | 12.5 MB |

Both settings gave these numbers.

| Option | Why not |
|---|---|
| Reduce the pack, as for a squash | It ends the storage, but not the upload |
| Advertise the source of every landing | A log entry for each landing, and a busy branch would evict all cloned tips within a second |
| **Record the source of a landing above 64 KiB among the [cloned tips](../design/landing.md#small-uploads)** | Chosen. It needs no new state, and that row already drops the commits that a collection removes |

A fast-forward is not recorded, so a repository with one writer keeps a short advertisement. The actor confirms that the source is stored,
because a replay with a small result discards it. Under `rebase`, an agent whose commits are each small therefore still sends them all.

Test: `TestLanding_agentThatNeverPullsDoesNotUploadALargeCommitAgain`.
