# One advertisement was recorded twice, and admitted a copy

Superseded by [push stamps](../design/push-stamps.md).

- **Found by** an independent model-run test of client histories.
- **Symptom:** A push was undone, and all later pushes of its token finished. A follower had paused during one of their advertisements. A proxy's copy of the first push was then applied.
- **Cause:** The gateway repeats a read after a late [term report](../design/term-reports.md), and also if it lacks a [ref run](../design/ref-runs.md). The owner records an advertisement for each call, and the copy consumed the spare one.
- **Fix:** A forwarded push advertisement uses neither a term report nor cached runs.
- **Cost:** A ReadIndex round for each, and the whole ref list moves between the nodes. Not measured.
- **Second fix:** A call that was repeated after a failover or a broken link still left a spare advertisement. The gateway now chooses the id. A repetition replaces the advertisement with that id, and adds none if a push has consumed it. The owner keeps a token's last 1,024 ids, at 8 bytes each.
- **Remainder:** A request for the refs that the proxy itself resends equals a dry run, which is the [undecidable case](resent-push-applied-twice.md#what-cannot-be-decided).
- **Tests:** `TestAdvertise_callsTheOwnerOnceForAForwardedPush` and `TestAdvertise_isRecordedOnceAcrossAFailover`.
