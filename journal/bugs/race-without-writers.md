# A race went on without any writer

After one rejected push to `main`, the fetches of eight agents took 7 s instead of 0.05 s, for as long as they ran. Each had its own token and
branch, and ran `git push && git fetch` every second with nothing to push.

The [queue](../design/race-queue.md) counts an advertisement without a push as a loss, so each fetch took a turn, and let it time out. That raised the
timeout to 2 s. Each new turn also renewed the race, so it never ended. Agents that share a token had the same delay with real pushes to their own
branches, because a fetch was taken for the loss of another client whose push was still on its way.

## Fix

- After four turns without a push, the queue is suspended until the next rejection. Only rejections and moves of the branch can then prolong a race.
- The advertisements of a token stop counting once it has pushed to another branch, or has let a turn pass without ever having pushed to the
  contended one. A rejection makes them count again, and so does the expiry of its record, which keeps a slow writer from starving.

| Option | Why not |
|---|---|
| Only the suspension | One writer that moves the branch often resets the count of idle turns |
| End a race 10 s after its last rejection | A working queue has no rejections, so all writers would race again every 10 s |
| Count an advertisement only if the branch has moved since the token's last listing | With a shared token, that listing may be another client's |
| One wait for a token that has never pushed to the branch | A new writer that is overtaken once would leave the queue |

32 real loops of `git pull --rebase && git push` on three busy cores needed 1.16 attempts for a win before and 1.13 afterwards, in one run each.
Every writer won 8 or 9 times. A token that both races and pushes to other branches now gets a turn only after a rejection.

`TestTable_rarelyDelaysClientsThatDoNotWriteTheBranch` had 30 to 97% of the fetches delayed before the fix.

## Stalled writers

A writer that runs tests between its pull and its push cannot use a turn, but each of its losses earned another. It now gets none after one that it
has missed by more than the longest timeout. A rejection still readmits it, because all writers are that slow while they overload their machine without a queue.

These are the wins of the fast writers, which need 0.2 s, in 20 simulated minutes. The limit is about 5,850.

| Fast writers | Slow writers | Before | After |
|--:|---|--:|--:|
| 1 | 3 of 3 s | 328 | 5,836 |
| 4 | 10 of 10 s | 1,069 | 5,662 |
| 4 | 50 of 60 s | 1,749 | 4,740 |
| 1 | 50 of 3 s | 59 | 54 |

In the last row the slow writers keep being rejected, and have about 500 wins among them. The fast one then waits up to 20 s like each of them. Without a queue it would have every win.

## A fast writer among slow ones

The queue was first in, first out, so that last row also held for slow writers that do use their turns. The owner now measures each writer's
time from the end of its wait to its next advertisement. After a turn, the first waiter that needs under a quarter of that turn goes next, and then the oldest waiter.

| Beside one writer of 0.2 s, in 20 simulated minutes | Wins of the fast one; of the others | Its longest wait |
|---|--:|--:|
| 50 writers of 1.5 s, before | 55; 738 | 20 s |
| After | 626; 687 | 1.7 s |
| 50 writers of 3 s, after | 5,304; 19 | 0 s |

Writers that are slower than any turn now lose to the fast one, as they would without a queue. A writer's first wait is still in arrival order.
Counting an unmeasured writer as fast shortened that too, but let stalled writers with expired records overtake: 16 writers beside 50 stalled ones then had 6,186 wins of
8,000. They have 6,741 now, and had 7,050 before. Fair queueing by turn time was not built, because each of its rounds still has all 50 slow turns in a row.
