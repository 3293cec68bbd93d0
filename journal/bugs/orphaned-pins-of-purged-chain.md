# Purging a chain of forks left pins without a fork

- **Found by** an independent model-run test of the core under load. Release 5c1499f has it too.
- **Symptom:** Namespaces with chains of 8 forks were purged beside 10,000 live forks. 14 of 120 still had their root's pack after 40 s, and in another run 23 after 3 minutes.
- **Cause:** The review of a fork's lineage pinned its ancestors directly after the finalization of the fork had removed its pins. Only `reconcilePins` found them, at 32 pins for each shard every 30 s.
- **Fix:** After it has sent the claims, `pinLayers` checks the fork as `reconcilePins` does, and removes them if it is released. The same run then left none after 10 s.
- **Test:** `TestPinLayers_leavesNoPinOfAReleasedFork`.
- **Cost:** One confirmed catalog read for each takeover of pins, and for each restored fork.
- **Unchanged:** A pin that a crash or a delayed request leaves still waits for `reconcilePins`.
