# An expired repository cursor got 200

An independent model-run test of the REST API got 200, `ready` and `failure` for a cursor whose events had expired, instead of 400. Only
the read of events checks retention, and the response began before the first one. That read now comes first, and does not wait for an event.

Test: `TestStreamEvents_refusesAnExpiredCursorBeforeTheResponse`. Cost: one more call to the owner before `ready`.
