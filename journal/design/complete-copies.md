# What counts as a copy

## Problem

At 679e562 one lost disk could lose acknowledged pushes. A missed some large pushes, returned and was
promoted at once. C stopped, was demoted, and its replacement was promoted, again without packs. B lost
its disk and was removed. Three rules then combined:

- A removal begins a recovery epoch, as a forced recovery does, and every epoch marked the extents that
  no reachable member had as lost. C was only a learner, so it did not have to answer.
- With those marks all voters were complete, so C left the group.
- C's only question before deleting its files was whether it was still a member.

## Options

| Option | Verdict |
| --- | --- |
| Record in the epoch whether it was forced, and mark extents only then | Not built. The term is all that reaches the next leader, and a shard that has a leader could never give a pack up |
| `force-recover` itself asks the leader to mark them | Chosen. It removes a step from the recovery, and the operator can repeat it. Until then the shard is under-replicated |
| Promote only complete learners | A pack that is only on a stopped node would leave the shard with two voters, or one, for as long as that lasts |
| Promote any learner whose log is current, as before | Loses nothing by itself, but the node reports that it is ready, and the operator stops the next one |
| Promote a learner that is complete, or has failed three times to copy each missing extent | Chosen. No safety rule depends on that count: leaving the group and deleting files need complete voters |
| Each replica retries lost extents during its scan, as before | It asks only the nodes of the map, and the mark stayed, so the next move lost the extent again |
| The leader searches the replicas, and any node that asks to delete its files | Chosen. It copies the extent before it clears the mark, so a damaged file clears nothing |

The cost is a longer time with two voters: a returning node copies at 64 MiB/s before it votes. If one of
the two stops meanwhile, the shard waits for it or for its removal.

## Found by looking for the same kind

- A snapshot copies the catalog and then each database, and took `not_found` to mean that the log
  releases the repository later. A source that came back with an empty disk in between would have answered
  that for every repository. The request now names the index that the source must have applied.
- The status compared a follower's stored log with the leader's, but its extents with its own applied
  state, which can be older. It now requires the last entry that published an extent to be applied.
- A voter that did not answer was ignored when another replica left the group.

Databases needed no further rule. A new replica takes only files that their source has just verified, and
it is not caught up until it has them all. Sweeps remove only extents whose stage is closed without
publishing them, or that the log has dropped, and the scrub replaces a file only by a verified one.
