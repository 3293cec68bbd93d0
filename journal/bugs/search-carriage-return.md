# `search` could not find a carriage return

Found by an independent model-run test of content reads. The carriage return of a CRLF line was removed before matching. It is now removed only from the returned text.

Cost: `Foo$` no longer matches `Foo\r\n`, as in `git grep`; `Foo\r?$` does.

Test: `TestDiffsAndSearches/lines`.
