# An open feed lost the last updates before a deletion

An independent model-run test of the REST API committed three times and deleted the repository, while another node followed its feed.
Up to 11% of the streams ended without the last updates. The owner resolved the live name for every page.

A read that names the repository's id now also accepts its restorable record, until no event is left. That also completes a large event of a
namespace feed during the restore window. A purge leaves no record to read. So the owner notes how far it has served each open stream, and a
purge waits for them. Keeping the events after the purge was rejected, because a purge is an erasure.

Tests: `TestReadEvents_returnsTheRemainingEventsOfADeletedRepository` and `TestPurge_waitsUntilOpenFeedsHaveTheEventsOrTimeOut`.

Cost: a stalled reader delays a purge by 3 seconds. A stream can still miss updates if it stalls for longer, if its owner changes just before the
purge, or if a push races with the purge or with an expiry that has no restore window. The namespace feed has those events.
