# A push with an old stamp stalled its repository

- **Found by** reading, in the design notes of [surplus events](../design/surplus-events.md). The stall was never measured.
- **Cause:** The search for a push's original read every event since its stamp inside the write queue: up to ten minutes of a busy repository.
- **Invariant:** The check in the queue sees every event from the stamp to its own sequence number. Events never change within a term, so any prefix of
  them can be read earlier. Only the push's verdict reads the result.
- **Fix:** A search of more than 256 writes that the cache lacks runs before the queue, in up to four rounds. The check continues it.
- **Wrong guesses:** Taking the pending stamp early would have moved it before a rejection that must mark it, so the search only peeks. The repository now
  advances during the search, which can expire the push's attempt. So the attempt is checked again, and its successor continues the same search.
- **Cost:** A repository runs one long search at a time, as before, because each can index millions of updates. A search above a quarter of the resend cache is
  not kept for a later attempt, so a very old push to a very busy branch can fail instead of stalling the others.
- **Tests:** `TestState_PrepareSearch_leavesOnlyLaterEventsToTheCheck`, and `TestPush_isDecidedByEventsThatTheOwnerDoesNotCache` for the verdicts on a real node.
