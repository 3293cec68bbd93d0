# A repeated namespace deletion reported no more repositories

- **Found by** a model-run reading of the code.
- **Symptom:** A keyed deletion got 503 because shards lost their quorum after its listing. A repository was created. In 9 of 34 namespaces the repeated request returned `has_more: false` and left it.
- **Cause:** The request reuses the plan of its first attempt, so that no delayed copy deletes a later repository, and it also reused that plan's `has_more`.
- **Fix:** After an earlier plan, the request lists the namespace again to compute `has_more`. It still deletes only what the plan has. 0 of 34 answers were then wrong.
- **Cost:** One more listing in such a request.
- **Test:** `TestDeleteNamespace_hasMoreIfARepositoryWasCreatedAfterARefusedAttempt`.
