# The benchmark

## Problem

The main job needs thousands of checked git commands a second. Real git took 10 to 40 ms of wall time
for the smallest of them, so it cannot saturate a cluster from a few cores.

## Decisions

- **A client that reproduces git's requests**, on plain sockets. A test records both and compares them.
  It showed one wrong guess: after a v0 advertisement, git drops `Git-Protocol` from its POSTs.
- **`TCP_LINGER2 = -1`** frees the client's port without TIME_WAIT and still sends a FIN. A reset would
  spare the server part of the close. Against an empty handler: 34,244 connections/s for 6 s, no error.
- **Content is a function of seed and commit number**, so a session stores only ids and fingerprints.
  Generating a push takes 84 µs. A fetch that returns the pushed entries is recognized without inflating.
- **Stock git verifies clones**, once per distinct pack, which keeps that check independent of gitfleet.
  At first every clone of new content waited for the verdict. That limited a burst on a moving branch
  to 95 clones/s, against 326 when only the first clone waited. Sixteen full clones of a 1.5 GB history
  then still took 91 s although none took over 5.1 s, so verification moved to the background.

## Baseline

The baseline is commit `451f33d`. The same-run comparison (22 times the peer
per core) was measured on the main branch a few minutes before that commit.

## Noise

We guessed that CPU per operation would be nearly independent of other work on the machine. It is not.
Alternating 30 s runs of `session`, in operations/s per server core (generator µs per operation):

| Baseline | Later commit | |
| --- | --- | --- |
| 2,253 (158) | 3,330 (143) | `fae318a` |
| 2,552 (146) | 2,647 (177) | `fae318a` |
| 2,204 (160) | 1,769 (227) | `fae318a`; writes stalled for 19 s, cause not established |
| 932 (434) | 1,247 (374) | `3fb161d` |

The generator's cost moves with the server's, so it indicates the state of the machine. In the slow
state, 57% of the generator's time was in system calls.

## Open problem

The peer needs minutes for the 27,000 pushes that stagger 1,000 sessions. Two time-limited comparisons
ended before its measured window began. `--batch-setup` avoids most of these pushes, but leaves
gitfleet fewer packs than real sessions would, so it is not the default.
