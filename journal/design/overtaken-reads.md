# A read that pushes have overtaken

**Problem.** With more than 512 refs, the owner does not cache a repository's refs, and each advertisement calls the actor with the
version that it read on arrival. The actor keeps three versions. A call that had waited for three batches loaded the whole layer
from the database and the log, and then discarded it. That delayed the next calls, so more of them were overtaken.

**Invariant.** A read may see any state that committed after it began, but never one of a dropped history, and never the
objects of one state with the collection marks or lineage of another.

| Option | Result |
|---|---|
| Keep more versions | Not built. The queue has no bound in batches, and each version costs memory |
| Answer "overtaken", and let the owner read again | Not built. The second call waits in the same queue |
| Take the sequence number and effect id of the actor's newest version | The prototype. It mixes two states if a collection lies between them. After a forced recovery, the newest version can be a dropped one |
| Compare the recovery epochs of the two states | The first guess, and wrong: a repository records an epoch only with its first effect in it |
| **The actor keeps the latest whole state that an owner named, with that owner's term** | Chosen. Within a term, a committed state stays committed |

Advertisements, fetches and REST content reads use it. Calls that need one exact version, such as a resumed clone, a compaction or a
fork, do not. An unwritten state is never replaced.

`bench hot-repository` with commits of 1 to 10 random files of 2 KiB, on a busy machine, in alternating runs:

| Pushes/s | 400 writers | 1,000 writers |
|---|---|---|
| 06eae7c | 451, 2,011, 2,254 | 29, 46, 28 |
| This change alone | 2,119, 2,242, 1,817 | 1,717, 1,473, 1,082 |
