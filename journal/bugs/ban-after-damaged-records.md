# A rejoined node is banned when both copies of its recovery records are damaged

**Open, and without an expected-failure test.** It failed this run at 3d73a6a, in its 39th fault, before the history was checked:

```sh
go test ./test/faults -v -timeout 25m -run 'TestPromisesHoldUnderFaults$' -seed 4201 -faults 50 -rate 250
```

`force-recover` had given up n1, which then rejoined on an empty directory. Later, `corrupt-placement` damaged its three map files. At its next start, `placement/recoveries` and
`placement/checkpoint` failed their checksums. The node then looked like the disk that the recovery had banned, and stayed unready.

Refusing is safe, since the node changes no file. But one faulty disk now needs an operator, which the promises exclude. The records are the only proof that a disk is newer than
the ban. A fix needs a proof outside that directory, such as the id of the admitted disk in the placement map, or the epochs in the node's log. Neither has been tried.

## The run without that fault

The same seed with `-faults 38` ran at 3ee3598, beside CI, to check the history. The checker reported no violation in 241,991 operations, but **the run failed** for another reason.
During `no-workers`, one push through a healthy node got "this push may have arrived twice" instead of an answer. That fault had passed in the first run. The cause was not investigated.
