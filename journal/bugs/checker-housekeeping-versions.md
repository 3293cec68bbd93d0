# The fault checker blamed the product for a fork of a dropped collection

**Found by** a run of `.ci/run` on a busy machine: after `force-recover`, "a fork is broken, but inherits no dropped write".

**Cause.** A fork of a dropped version may get 409. The checker recognized such a version only by a client's write. But a collection after the
purge of an ancestor adds a version too, and no request shows it.

The failed run kept no history, and over 100 further recoveries did not repeat it. So this is the likely cause, not a proven one. A temporary
workload purged an ancestor during the dropped period and then forked its child, whose version had risen from 2 to 3. That gave the same violation
in one of two runs with the former checker, and in neither of two with the new one.

**Fix.** Before the surviving replica stops, the workload records each repository's version. The checker also accepts a 409 if it names a later version of
a parent that was forked during the dropped period. The loss of a version that the survivor had remains a violation.

**Tests.** "fork of a dropped collection", "fork loses a surviving version" and "fork after the recovery loses a version" in `test/faults/checker`.
