# Three statements about the status page were wrong

- **Found by** an independent model-run test of the status page.
- **Symptom:** A subject of two lines was cut without a mark. During an election the page said that replicas must return. The manual said that a fork counts for its parent among the hot repositories.
- **Cause:** The page took the first line for the subject, and had one sentence for every leaderless shard.
- **Fix:** The subject is the first paragraph, as in Git, and the sentence covers an election. The manual was corrected and not the count, because an operator needs the name of the repository that is busy.
- **Test:** `TestStatusPage_browsesRepositoriesBehindProxy` covers the subject.
- **Cost:** None.
