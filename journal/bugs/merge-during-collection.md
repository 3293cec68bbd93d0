# A merge during a collection got a final 400

An independent model-run test of the REST API merged from another repository while the target was pruned, and got `missing necessary
objects`. The pack omitted unreachable commits that the target still had, and the collection removed them before the push.
A REST commit omits the objects that the repository has in the same way.

The gateway now builds and pushes such a write once more. The first attempt was rejected, so nothing is applied twice. A retryable
status instead would have made clients repeat a write whose objects are really missing.

Test: `TestRESTWrites_startAgainIfACollectionRemovedAnObjectThatTheyOmitted`.
