# A squash that raced with a push published the source's version of a file

The journal admitted it, and the test reproduces it. The reduced pack held what the trial merge took from the source. If a push then changed that file or directory, the real merge
made another version, and the source's stayed readable by id.

`Prepare` now refuses a reduced pack with an object that the result lacks, and the gateway sends the source again.

Cost: such a race repeats the transfer. After three repetitions the client gets 503.

Test: `TestHost_Prepare_publishesNoSourceObjectThatARacingPushMadeUnnecessary`.
