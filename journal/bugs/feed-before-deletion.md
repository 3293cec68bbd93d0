# An open feed lost the last updates before a deletion

An independent model-run test of the REST API committed three times and deleted the repository, while another node followed its feed.
Up to 11% of the streams ended without the last updates. The owner resolved the live name for every page.

A read that names the repository's id now also accepts its restorable record, until no event is left. That also completes a large event of a
namespace feed during the restore window. A purge leaves no record to read. So the owner notes how far it has served each open stream, and a
purge waits for them. Keeping the events after the purge was rejected, because a purge is an erasure.

A stream still missed updates if it stalled for longer, if its owner changed just before the purge, or if a push raced with the purge. The outbox or the
namespace feed has those events anyway, so from cluster version 4 the owner reads them there. A tombstone with the last event's sequence number saves
the search for a stream that is complete. Compactions also take sequence numbers, and a forced recovery reuses them. So each event names its epoch and
the number of effects without an event before it, and the search returns neither a dropped event nor one after a gap.

Tests: `TestReadEvents_*`, `TestEventCollector_skipsDroppedEventsAndStopsAtAGap` and `TestPurge_waitsUntilOpenFeedsHaveTheEventsOrTimeOut`.

Cost: a stalled reader delays a purge by 3 seconds, which remains because the namespace feed has no updates of a large event. A purge within an hour of
a push leaves a row with the repository's name for the rest of that hour.
