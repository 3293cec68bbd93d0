# A rejoined node was banned when its placement directory was damaged

This run failed at 3d73a6a, in its 39th fault:

```sh
go test ./test/faults -v -timeout 25m -run 'TestPromisesHoldUnderFaults$' -seed 4201 -faults 50 -rate 250
```

`force-recover` had given up n1, which then rejoined on an empty directory. Later, `corrupt-placement` damaged its three map files.
The node then looked like the disk that the recovery had banned, and stayed unready.

## Cause and fix

The recovery records are the only proof that a disk is newer than a ban, and both copies were in `placement`. Everything else in
that directory can be fetched from a peer, so nothing protected it as a whole. The second copy is now `recoveries`, beside `format.json`.
The loss of any one directory or file leaves a copy, and the next save restores the other.
`TestDirectory_keepsItsRecoveriesWithoutThePlacementDirectory` failed before.

| Option | Verdict |
| --- | --- |
| The peers store the id of each admitted disk | The id is another file on that disk, so it needs the same two copies, and the map needs a leader to record it |
| Infer the age of the disk from the epochs in its log | A ban need not reopen a shard, so it may leave no epoch |
| Store only the ids of the records, as names of empty files | Until a peer has sent the records, the node's handshake would match that of the banned disks |

If both copies are lost at once, the node still refuses to serve, as it does with a damaged `format.json`.

## The unknown outcome during `no-workers`

The same seed with `-faults 38` failed because a probe through a healthy node got "this push may have arrived twice".
Probes push an existing commit to one ref with the repository's token, so two of them can be equal byte for byte. The loser's outcome is
[unknown by design](../../docs/guarantees.md#not-promised), and a stalled owner widens the window from milliseconds to seconds.

The harness excuses that answer, and the checker demands an earlier probe of the same commit as its cause. Both recognized it by a message that
2635f039e had reworded. So the harness reported a permitted answer, and the checker had examined none since then.
Both now use the current message. `TestOperation_IsRepeatedProbe_matchesTheErrorOfANode` takes it from a running node, and fails with the old text.
The history of the failed run was not kept, so its second probe is inferred. The checker would now report its absence.

With both fixes on top of 67216512f, the command above passed: 50 faults and 537,694 operations, on twelve cores that other work overloaded.
It passed again with 434,080 operations after the fixes of temporary files and audit records.
