# An accepted author time broke `git log`

Found by an independent model-run test of the REST API. Timestamp 0 in a zone west of UTC passed the range check, but git adds the offset before it formats a date. Commits and merges now check the local time too.

Test: `TestMerges/authors`.
