# Two open regressions since release 0.5

**Found by** a rerun of the reproductions of earlier bugs. Both scripts hold on f6cda109 in one run, and stop with an error on 82693f47 and on later builds. Their
status was that of a failed set-up, and not that of a bug. Neither has a fix or a test yet.

**A neighbour in the namespace is refused.** Three nodes share one CPU. Many writers land commits on one repository, and 70% of them are refused. An agent that commits and
reads once a second in another repository of that namespace got 429 for 8 of 66 requests on 82693f47, and 4 of 63 later, where a refusal took milliseconds. The cause is not
established. The bound on a namespace's waiters in the limiter is the first suspect.

**A prune counts a fork that it does not name.** A parent has a secret on a branch. Its fork is backed up, purged and restored. The branch is deleted and pruned in the fork, and
then in the parent, whose result has `retaining_forks` 1 and no `retaining_fork_names`. The script stops there, so it is unknown whether the bytes leave the disks.
