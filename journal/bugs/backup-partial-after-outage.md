# An outage that had just ended made a backup partial

**Found by** reading, and then shown by a test that ends an outage after each number of calls.

**Cause.** After a repository's last attempt, one successful listing was taken as proof that the fault was the repository's. The failures were also remembered for every fork of the same ancestor.

**Invariant.** A repository is omitted only after a failure between two successful listings. If one of those fails, the backup stops and can be continued.

**Fix.** `copyRepository` and the last call that `callUnlessFailing` allows have a listing on both sides. It costs two listings for each unavailable ancestor, and one more attempt for an overloaded one.

**Test.** `TestCreate_omitsNothingAfterAnOutageThatEndsAtAnyCall`.
