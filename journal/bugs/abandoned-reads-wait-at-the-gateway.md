# Abandoned reads kept waiting at the gateway, and their repository's requests were refused

**Found** while comparing the limiter's versions with `bench neighbours`, which aborted on a 429 after the tenant `abandoned-requests`. A model-run test of the limits had seen that abort too.

**Cause.** A REST read noticed a disconnection only after its admission. When the tenant stopped, about 2,000 of its abandoned requests still waited in the gateways' limiters. That backlog made a gateway refuse the
tenant's deletion of its repository on arrival.

**Invariant.** A REST read waits for admission for at most about a second after its client has gone. A change does not end with its connection.

**Fix.** `call.admitRoute` polls for the disconnection of a GET, as the later steps of content reads already did. The benchmark aborted in three of three runs before, and in none of three afterwards.

**Test:** `TestServer_readStopsWaitingForAdmissionWhenItsClientDisconnects`.

**Cost.** One more goroutine for each REST read. Git and LFS requests, and the openings of feeds, do not poll while they wait.

**Wrong guess:** that [the new queue in front of the limiter](multi-commit-pushes-wait.md) had caused it, because the first two runs of the older code passed.
