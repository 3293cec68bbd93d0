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
| A stalled writer? | Its turn ends after four average turns, within 50 ms and 2 s. It gets no further turn before its next attempt | |
| All writers stalled? | Four turns without a push release every waiter | Agents that run tests between pull and push gain nothing from turns |
| The longest wait? | 20 s for git, and 3 s for other clients | A listing has no keepalive, and Node.js closes a connection after 5 idle seconds |

## Limits

- A loss at the advertisement names no branch. It is attributed to the token's last contended branch, or else to the repository's. A push that was merely up to date looks the same.
- The first push of a token that has not lost overtakes the queue, and costs the writer whose turn it is one attempt.
- A queue completes one client's cycle at a time. Only [landing](landing-by-merge.md) is faster, which is why a rejection names it.
