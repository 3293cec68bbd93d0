# No reachability bitmaps

## Problem

The design planned bitmaps, so that a small push or fetch costs the same on a long history as on a new
repository. The question was whether the sorted index and the commit graph already achieve that.

## Measurements

Server CPU in ms, one run each on four vCPUs of a busy machine. The command is
`bench large --datasets history --fetches 1,1000,50000`; the small history adds `--scale 0.002`.

| Operation | gitfleet, 151 commits | gitfleet, 77,001 commits | Stock, 151 | Stock, 77,001 | `git pack-objects` with a bitmap, 77,001 |
| --- | --: | --: | --: | --: | --: |
| Push of one commit, mean of 50 | 8.5 | 7.3 | 41 | 77 | |
| Fetch of that commit, mean of 50 | 2.2 | 3.0 | 25 | 58 | |
| First fetch, one merge commit behind | 5.7 | 14 | 28 | 142 | 77 |
| 1,000 commits behind | | 161 | | 1,570 | 185 |
| 50,000 commits behind | | 6,011 | | 19,304 | 4,291 |

The last column writes to `/dev/null`, while the others also send the pack. After 100,000 pushes
(`bench growth`) a push cost 1.4 times and a fetch 1.2 times as much as after one.

## Decision

Bitmaps were not built. A push is checked against the invariant that every stored link resolves, so it
walks no history. A fetch stops at the client's commits by generation number and compares trees. Both are
proportional to the change, and a bitmap operation is proportional to the repository.

Bitmaps would save at most a few seconds on a fetch that lacks most of a million objects. They would cost
a traversal after every large push and compaction, and a third extent to replicate.

This did not measure restricted forks. [restricted-forks.md](restricted-forks.md) says why they need no bitmaps either.
