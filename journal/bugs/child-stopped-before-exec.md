# A worker stopped before exec hung its node

**Found by** a fault test of paused workers, and reproduced by a model-run check of admitted faults. After one SIGSTOP between
`vfork` and `exec`, the node's `/healthz` gave no answer for the 30 s watched.

**Cause.** Go waits for `vfork` in a raw system call, which the runtime cannot preempt. The next collection stopped every other
goroutine and waited for that thread.

**Fix.** Package `spawn` calls `clone` through cgo, where the thread delays no collection. `CLONE_PARENT_SETTID` gives the child's id
before the call returns, so a child that has not reached `exec` after 2 s is killed and replaced.

`posix_spawn` returns the id only after `exec`. A helper process that starts workers must itself be started, and restarted, by `vfork`.

**Test.** `TestCommand_Start_killsChildThatStopsBeforeExec` stops the child at that point while collections run.

**Cost.** About 80 lines of C. SQLite already required cgo. Workers inherit the node's raised soft `RLIMIT_NOFILE`.
