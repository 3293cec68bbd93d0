# The independent reproductions after the first fixes of release 0.6

Each script starts real nodes. They ran once each, seven at a time on a busy machine, in addition to the three runs that followed each fix.

| Scripts | Hold | Show their bug | Cannot set up their case |
|---|---|---|---|
| 159 of bugs before release 0.5, without those that measure latency | 158 | 0 | 1 |
| 97 of the bugs of release 0.5, at 455a0cbd, without the five on overload | 85 | 4 | 8 |

- Two of the 158 perform a rolling upgrade, and held once that started from release 0.5. The remaining script's checkpoints took over 120 s, as they did on release 0.5 beside it.
- The four bugs are [go-git's missing parent](../bugs/unrequested-shallow-boundary.md#no-exact-fix-for-go-git), a key that is reused on another repository, which the manual
  now allows again, a link that drops large packets, and the widening range of the cluster's time.
- Four of the eight wait for the advance that `force-recover` no longer makes, and four upgrade release 0.4 node by node. Seven have adapted copies, which hold and were checked
  independently. The eighth is the [rebased replay](../bugs/rebased-replay.md), which is not fixed.
