# Failing each call of a write in turn

## Problem

Most of the [planted bugs](planted-bugs.md) that survived were in the branch for a failed call, or needed two operations in
one batch. A test for each survivor covers only that bug, and a random fault run rarely fails one particular call.

## Decision

`TestWrites_reportTheirOutcomeWhicheverCallFails` sends each kind of write through a router to two nodes in one process and
records its calls. It then repeats the write on new repositories, once for each call and each of five faults: an overload, an
unavailable peer, a lost request, a lost response, and a lost response after which every call is refused. A call that only a
fault causes, such as `Resolve`, receives a second fault. A lost attempt is delivered after the write has returned. Because the
test discovers the calls, it covers a new one without a change. One run injects about 1,100 faults.

Calls between nodes, and from a worker to its node, are failed by wrapping the handlers of a `transport.Mux`, which adds nothing to
a node that does not do so. Proposals, confirmed reads and calls to a worker pass through one nil check in the owner. A global
hook in `Method.Call` would have been shorter, but would have missed the proposals and prevented parallel tests.

`TestPush_batchEqualsSequentialPushes` sends seeded pushes to two equal repositories, in batches to one and singly to the other.
It compares the results, refs, events, sizes and readable commits. The pushes include landings, uploads, reversals, copies and
pushes over the quota. A batch looks for copies before it knows which pushes it accepts, so it may report a possible copy where
a sequence does not. The test then requires that the push had no effect.

## Results

The first test found one bug. A garbage collection was reported as refused although it had removed objects, if the proposal
after its commit was refused, or if its response was lost and the next try was refused. Both now have an unknown outcome.
The second test found no difference. `test/rules/testdata/failed_calls.txt` has changes that each test catches.

Three smaller tests fail each backend call of the gateway's REST writes, damage the stream that copies an extent, and change the
leader after a lost attempt or response. They found no bug. No such test covers a merge that sends a pack, the rebase strategy, whose
commits depend on the clock, or a compaction in a batch of pushes.
