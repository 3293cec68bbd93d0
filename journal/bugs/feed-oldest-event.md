# `cursor=0` could expire on a full namespace feed

An independent model-run test of the REST API opened streams on a feed at its size limit during pushes. Up to 4% failed before their first event. One
call chose the oldest position and the next read from it, and an append between them removed that row.

The first call now returns the first page too. The gateway also keeps the rest of a page after a large event, where it used to read the page again.

Tests: `TestStartFeed_returnsTheOldestEventsWithTheirCursor` and `TestStreamNamespaceEvents_sendsTheEventsOfItsFirstCall`. No cost.
