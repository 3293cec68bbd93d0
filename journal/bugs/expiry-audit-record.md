# An expiry during a change of leader had no audit record

Superseded by [audit records in the log entry](../design/audit-log.md).

An independent model-run test of the REST API restarted nodes while repositories expired. A few of 9,000 expiries were in no log. The leader logged
from its own proposal's result, and the next leader committed an open proposal silently.

Logging `unknown` after a failed proposal would not cover a crash. From cluster version 4, the catalog stores the result of the last expiry
command. The leader logs it and then proposes another, so a new leader that still finds repositories in the last result logs them. Because its
predecessor may have done so, that record is `replayed` and has the same `request_id`.

At first the result was only in memory, so the record was still lost if the successor had restarted from a later checkpoint. It is now a row.

Tests: `TestExpiry_isAuditedIfItsProposerHasNotLoggedIt` and `TestGetLastExpiry_survivesARestartFromACheckpoint`.

Cost: one more log entry after the last batch of expiries.
