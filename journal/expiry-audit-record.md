# An expiry during a change of leader had no audit record

An independent model-run test of the REST API restarted nodes while repositories expired. A few of 9,000 expiries were in no log. The leader logged
from its own proposal's result, and the next leader committed an open proposal silently.

Logging `unknown` after a failed proposal would not cover a crash. From cluster version 4, each replica remembers the result of the last expiry
command. The leader logs it and then proposes another, so a new leader that still finds repositories in the last result logs them. Because its
predecessor may have done so, that record is `replayed` and has the same `request_id`.

Test: `TestExpiry_isAuditedIfItsProposerHasNotLoggedIt`.

Cost: one more log entry after the last batch of expiries. The result is only in memory, so the record is still lost if the leader dies
before logging and its successor has restarted from a later checkpoint.
