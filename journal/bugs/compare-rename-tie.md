# `compare` ignored the base name in a tie

- **Found by** an independent model-run test of the gateway and landing fixes.
- **Symptom:** Of two equally similar files, it paired the first, and git the one with the same base name.
- **Cause:** Pairs were ordered by whole percent only. The [former step for base names](compare-base-name-rename.md) had hidden that.
- **Fix:** They are ordered by Git's finer score, and then by base name. Of the finder's 119 random comparisons, 9 differed from git before, and none after.
- **Test:** `TestComparePrefersTheBaseNameInATie`.
