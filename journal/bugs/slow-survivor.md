# `recreate-shard` emptied a shard that a slow node held

Found by an independent model-run test of recovery.
A node that an outdated map listed as down had 250 ms to answer, and its timeout counted as absent data. Both recovery commands now wait 3 s. A recreation is refused, and not advised, while a holder has neither answered, refused the connection nor been removed.

Test: `TestObservation_CheckHoldersKnown_refusesUnansweredCall`.
