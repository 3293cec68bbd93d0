# A landing with an old author time reads every later commit

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the landing fixes.
- **Symptom:** Landing a commit authored in 2025 took 0.9 s with 150,000 later commits, and about 4 s with 1,000,000, for which 5c1499f takes 0.02 s.
- **Cause:** Since the [fix for reapplied commits](reapplied-after-many-commits.md), `visitCopies` reads every commit that is recent enough to be a copy.
- **Open:** No fix was attempted. A bound would restore that bug, so it needs a stored index of copies.
- **Test:** `TestHost_Prepare_boundsTheWorkOfALandingWithAnOldAuthorTime` is an expected failure.
