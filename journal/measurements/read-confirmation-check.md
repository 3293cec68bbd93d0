# An independent check of read confirmation, time and fork keys

A model-run tester who wrote none of these changes read them, and ran real nodes on three cores of a busy machine.

| Commits | Tried | Result |
|---|---|---|
| 7b66e39d, 184ff5bb, d0724b77, 3fec9f19: [either follower](../design/second-follower.md) | 71,695 reads beside 123 faults on 3 to 5 nodes: paused leaders that resume cut off, alone or with a gateway, one-way partitions, kills, emptied disks and drains. Half of the six runs had nodes of release 0.5, and one rose to version 6 | Held: no stale ref, fetch or listing, no wrong 404 or 401, and no accepted revoked token. A build that skips the condition failed by its second fault |
| The same, and 7682fa11, 2bc907a4 | A forced recovery, after which the old leader and its follower resume together | Held in 13 runs: current reads, an exact `max_forks`, and 409 for a dropped cursor. Two more ended early on a missing repository. In the one with details, it was created 43 ms before the survivor was killed, so the recovery may drop it. None of 6 runs with a pause of 3 s there did |
| 3337b29b, [one wrong clock of two](../bugs/clock-range-widens.md) | Steps of 1 s to 3 years in both directions, on either survivor, with pauses | Held for 10,532 reads with expiring and revoked tokens, within 0.3 s. No mint or push was refused |
| edd062dc, [fork keys](../bugs/refused-fork-consumes-key.md) | 1,085 keys, each with racing copies of a refused request and of two others, during kills, pauses and a rolling upgrade | Held: at most one fork for a key, the same id in each replay, and 409 for each reuse |
| faaeeb57, the default `max_forks` | Creations, mints and replays across an upgrade | **Broke:** [the response hid the limit](../bugs/minted-token-hides-max-forks.md). Fixed |
| f8585e45, 726116b0, a73c1c51, 34f3a5a3 | Reading only | Nothing found |

## The rewritten tests

| Test | Result |
|---|---|
| The simulation's `readShard` | As strict. In 1,000 histories with the planted bug, it completed 177,824 fetches and found the bug 4 times. The old one had 173,351 and 1 |
| The router's `term_report_test.go` | As strict: it caught 6 of 7 mutations, and the seventh changes no behaviour. The old case of a deposed leader's 404 is now in `TestOwner_answersNothingWithoutAQuorum`, which caught its mutation |
| The deleted test of slow redirects | It covered only the deleted `selectFirstNode` |
| The owner's tests of listings | **A gap:** they passed three mutations that count a late or failed term list as a confirmation. `TestConfirmShards_countsNoFailedOrLateTermList` catches them |

## Not measured

By the code, a listing never reuses its confirmation if a round trip exceeds 20 ms. It then waits those 20 ms in vain, and asks both followers.
