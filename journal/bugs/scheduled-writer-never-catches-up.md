# A writer that fell behind its schedule never caught up

**Found** by reading the limiter for the cause of a lead from a model-run test of limits: in one burst of forks, 30 pushes a second to the baseline had a median of 12 s.

**Cause.** A gateway gives a repository credit only while its clients pause, and kept at most that of four pushes. After a stall, a writer with a schedule sends its overdue pushes without a pause, so they counted as a
loop and waited behind the clones of the forks. A wait is no pause, so the writer fell further behind. In a simulation with one gateway, a stall of 2 s left it 350 s behind after 300 pushes.
Several gateways in turn weaken this, because each sees the others' turns as pauses.

**Invariant.** A client that has paused regularly can use the credit of those pauses later, and an idle repository still saves no more than before.

**Fix.** One pause earns as much as before, but pauses add up to the credit of 200 pushes. A tenant gains no rate from that, and a burst only after as many paced requests.

**Test:** `TestLimiter_BeginClientRequest_regularClientCatchesUpAfterAStall`.

**This is probably not what caused the 12 s,** which [also appears without a wait in the limiter](../measurements/mixed-scenario.md#after-the-changes-to-admission). That run's script was not kept. In `bench burst --push-to-head --push-rate 30 --clients 64` on four busy vCPUs, the parent's pushes took up to 1.3 and 2.9 s. The servers logged
none of their requests above 61 ms, and the generator was verifying clones with git. So a generator that is short of CPU gives such figures too.

**Wrong guesses:** that the exports of the parent's layers were charged to it, and that its pushes waited for pins. Neither appeared in the code or in the stages of its slow requests.

**Still open:** a small request that does wait in the bucket can wait for several large ones. Waiters that joined together have nearly equal tags, and serving the first moves the virtual time past a newcomer's advantage.
