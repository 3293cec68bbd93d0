# Idempotency records held whole commit messages

Independent model-run tests of the REST API and of resource limits found four symptoms.

| Symptom | Cause |
|---|---|
| 275 commits with 2.6 MiB messages grew a catalog to 4 GB outside any quota | The record was the whole response, with JSON escapes |
| A pruned commit's message stayed on every replica for 24 hours | The same |
| A 3 MiB message of `<` got 413, even without a key | The record was always put into the log entry |
| The repetition of a `land` commit got 504 after a deletion | Its response was read from the repository again |

A repeated request has the same body, so from cluster version 4 the record keeps only ids and times, and the message and author come
from the request. Charging records to `max_bytes` would have needed a counter in the catalog, and would not have erased the message.
A landed commit's tree and time are known only afterwards, so the gateway stores them in a second record.

Tests: `TestCreateCommit_recordsNeitherMessageNorAuthor` and `TestCreateCommit_acceptsAMessageThatJSONEscapesBeyondTheEntryLimit`.

Cost: one more read and log entry for a keyed `land` commit. If its gateway dies between the two records and the commit is removed before
the repetition, that still gets 504, with the id of the landed commit. The number of records is bounded only by the request rate.
