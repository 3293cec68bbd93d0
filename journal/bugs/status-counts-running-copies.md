# `under_replicated_shards` was rarely 0 under large pushes

It was a known limit, and kept a rolling upgrade at its first step. A large pack is acknowledged with two copies, so among many pushes the third of one is always running.

**Invariant:** 0 means that everything acknowledged before the request has three copies. A voter that lacks a pack is asked again after 500 ms, and counts if it then has all that
its leader had published at the first observation. A grace period for young packs would have been simpler, but breaks that invariant.

| Version, with 30 to 46 pushes of 1.2 MB a second; one run each on a busy machine | Answers with 0 |
|---|---|
| Release 0.5 | 31 of 204 |
| Asking again only the voters that reported a running copy | 15 of 173 |
| Also those that had not applied the entry of a pack | 28 of 28 |

Cost: such a status takes 500 ms longer.

Test: `TestObservation_RecheckCopyingVoters_requiresTheExtentsOfTheFirstObservation`.
