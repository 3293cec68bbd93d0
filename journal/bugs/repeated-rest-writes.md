# Repeated REST writes ran again

Independent model-run tests of the REST API and of request histories found these.

| How it showed | Cause | Fix |
|---|---|---|
| A delayed or repeated namespace deletion purged newer repositories | Each copy listed the namespace itself, and a failure to record the result was ignored | The list is recorded before the first deletion, each deletion has a derived key, and an unrecorded result is a 504 |
| A repeated `gc` pruned newer commits | It ignored the key | The owner joins concurrent copies and records the result |
| The repetition of a merge or ref update without effect moved the branch | No log entry, so no record | The gateway records the result |
| A repeated mint got 404 after a deletion | The repository was read before the record | Reversed |
| A revoked token got a recorded result | The lookup had no token | It has one |
| A fork's key was accepted with another name | The record is in the shard of that name | The key is also reserved in the parent's shard |
| Concurrent reuse of a key got 504 | The conflict was converted | It is passed on |
| One of three concurrent copies of a write without effect got 504, found by the table-driven test | The owner drops a copy that follows another in its batch, and that one left no record | The gateway sends the push again |
| A replay was audited as applied | The gateway could not tell | The outcome `replayed` |

Tests: `TestKeyedMutations_*`, which must list every mutation of the OpenAPI file, `TestReplay_*`, `TestDeleteNamespace_*` and
`TestRESTWrites_startAgainIfAConcurrentCopyLeftNoRecord`.

Cost: one more log entry for a keyed fork, collection, namespace deletion or write without effect, and one record for each
repository of a keyed namespace deletion. A fork that fails may still use up its key for other requests.
