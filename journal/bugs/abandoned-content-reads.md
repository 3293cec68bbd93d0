# Abandoned content reads held the exclusive workers

**Found by** an independent model-run test of overload. A 3 KB commit of 40 nested trees, each naming the next twice, and two
`GET diff` requests whose clients disconnected kept both long exclusive workers of a node busy. Another namespace's archive got no answer in 60 s.

**Cause.** The charge for an open tree bounded the work only in a shared worker. The HTTP server cancelled a request only at a failed
write, because EOF may be a half-close ([lost-responses.md](../design/lost-responses.md)).

**Fix.**

- A content request may open 8 GiB of trees, counting 2 KiB more for each opening. Beyond that it gets 413. This covers `diff`,
  `compare`, `tree`, `search` and `archive`, which share `openChargedTree`.
- While a read waits for its first byte, the gateway polls the socket. After EOF it sends `HTTP/1.1 `, with which every response starts.
  A closed socket answers with a reset, which cancels the request. A half-closed one gets the rest later.
- A search charges matching by the size of its expression, and ends its page within a file once that work is spent.
- A content read ends after an hour, because a tree that repeats one file describes an archive of any size.

Cancelling at EOF was rejected, since half-closing clients are documented. An interim 1xx response was rejected, since not every client skips one.
Revoking the token or purging the repository does not cancel a running read; the limits end it.

**Tests.** `TestContent_refusesExponentiallyManyDirectories`, `TestCancelOnDisconnect_*`, `TestSearch_searchLines_endsPageAfterTheWorkOfALargeExpression`. The one-hour timeout has no test.

**Cost.** One goroutine and timer for each content read. A walk of about 4 million directories (an archive: 2 million) is refused.
