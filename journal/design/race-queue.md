# A queue for writers that race on one branch

## Problem

64 loops of `git pull --rebase && git push` all read the same tip. One wins, and 63 have worked for nothing. With 32 real Git clients a win took 21
attempts, and five writers never won. Beside the main job the limiter then delayed each step of the next winner behind those of the losers.

## Invariant

The queue only delays a listing of refs. It never decides a push, and the listing is authorized and read after the wait, by an ordinary call. So freshness,
revocation and compare-and-swap are what they were. The state is in the owner's memory, and nothing else reads, moves or stores it.
If any of its guesses is wrong, a request is late or a push loses, as it could before.

## Design

| Question | Answer | Why |
|---|---|---|
| What starts a race? | A Git push that is rejected as stale | It names the branch, and a repository without one needs no state. Counting advertisements for each win, as a prototype did, needs state for every pushed repository |
| Who has lost? | Also a token whose push advertisement is followed by a listing instead of a push | Git sees in the advertisement that the branch has moved, and sends nothing. Two thirds of the losses were of this kind |
| Does a winner wait? | If it has lost in this race, and lists the refs within a second | Otherwise each winner would race with the next writer, and a win would take two attempts. An agent that fetches later has other work |
| Readers that share a writer's token? | One attempt is followed by at most one wait | The prototype delayed every listing of such a token, and each then wasted a turn |
| A winner that pushes again without a fetch? | Within a second of its win, its advertisement waits until the current turn ends, even if it has never lost | It needs no rebase, so it wins every time. While only losers waited, one of 32 real loops of `git push \|\| git pull --rebase` had all 247 wins; without any queue 26 had none. Such a loop makes two attempts for a win |
| Who waits, owner or gateway? | The owner answers `queued`. The gateway returns its slots, calls `WaitForTurn`, and repeats the read | A wait inside the read holds one of the 128 slots of the repository, and uses a term report from before the wait |
| A stalled writer? | Its turn ends after four average turns, within 50 ms and 2 s. If its next advertisement comes after more than 2 s, it gets no further turn for five minutes, or until it sends a push | While each attempt earned a turn, [stalled writers used most of the time](../bugs/race-without-writers.md#stalled-writers) |
| All writers stalled? | Four turns without a push release every waiter, and suspend the queue until the next rejection | Agents that run tests between pull and push gain nothing from turns |
| The longest wait? | 20 s for git, and 3 s for other clients | A listing has no keepalive, and Node.js closes a connection after 5 idle seconds |

## Measurements

Three nodes and all clients shared three cores of a busy machine, over plain HTTP. That favors the queue, because the losers no longer take the winner's processor.
Each writer had its own token. The rows of `bench` are three alternating runs of 5 s, and the others single runs.

| Load | | Without | With |
|---|---|--:|--:|
| `bench hot-branch --clients 64 --own-tokens`, otherwise idle | Winners/s | 40 to 48 | 93 to 157 |
| | Attempts for a win | 44 to 46 | 1.0 |
| | Longest wait that ended in a win | 6.2 to 6.9 s | 0.5 to 0.9 s |
| | Server CPU for a win | 28 to 32 ms | 5.8 to 7.7 ms |
| 64 real loops of `git pull --rebase && git push`, 60 s | Winners/s | 0.6 | 8.7 |
| | Attempts for a win | 57 | 1.1 |
| | Writers without a win | 45 | 0 |
| | Longest wait | Over 60 s | 11.9 s |
| 32 real loops that push first, 20 s | Attempts for a win | 19 | 2.0 |
| | Writers without a win | 26 | 0 |

`bench mixed` with three nodes, TLS, 300 session operations/s, a shared token and almost no burst had 700 wins in about 10 s. **The target of 100 winners/s beside the main job
is therefore not shown.** Nothing ran on 32 cores, where an idle cluster without the queue has had 142 to 288 winners/s, so the queue may lower that figure.

The rate is the inverse of one cycle, which took 6 to 11 ms here. The push was half of it, and the rest is the listing and a fetch of the other 63 writers' commits, 76 KB.
The owner's cache of recent pushes has four, so the actor plans that fetch. The limiter's 333 requests/s for a repository cover about 65 cycles of five requests; further ones need spare capacity.

## Limits

- A loss at the advertisement names no branch. It is attributed to the token's last contended branch, or else to the repository's. A push that was merely up to date looks the same, [until its turn has passed](../bugs/race-without-writers.md).
- The first push of a token that has not lost overtakes the queue, and costs the writer whose turn it is one attempt.
- A queue completes one client's cycle at a time. Only [landing](landing-by-merge.md) is faster, which is why a rejection names it.
