# A node's first log line joined the incomplete line of its predecessor

- **Found by** an independent model-run review of [an earlier fix](full-log-disk-refuses-deletions.md).
- **Symptom:** A node was stopped while its log disk was full. The next process appended its first line to half a line, so a JSON parser lost both.
- **Cause:** The file system took a prefix of the line, and the exit does not wait for space for the rest.
- **Fix:** A starting node first writes a newline if its standard error is a readable regular file that does not end with one. The incomplete line stays, because truncating could remove the output of another writer.
- **Cost:** One read of one byte at the start.
- **Test:** `TestNode_terminatesTheIncompleteLogLineOfAnEarlierProcess`.
