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
A landed commit's tree and time are known only to the actor. The gateway first stored them in a second record, and a repetition still got 504
if a fault had prevented that record and the commit was removed. From cluster version 4 the actor returns them, and they commit with the landing.

Tests: `TestCreateCommit_recordsNeitherMessageNorAuthor`, `TestCreateCommit_acceptsAMessageThatJSONEscapesBeyondTheEntryLimit`,
`TestCreateCommit_answersALandingWhoseCommitCannotBeRead` and `TestHost_Prepare_describesALandedRESTCommit`.

Cost: about 80 bytes in the log entry of a `land` commit. The number of records has [its own limit](idempotency-record-limit.md).
