# A mirror push replaced an overlong ref by its alias

- **Found by** an independent model-run test of the gateway and landing fixes.
- **Symptom:** `git push --mirror` from an unchanged mirror deleted the ref and created its [alias](long-ref-component.md).
- **Cause:** Fetches list the alias, and pushes the full name.
- **Fix:** A push that has both updates is refused for those two. Listing the alias for pushes would break every push to the full name.
- **Test:** `TestUpgrade_repositoryWithAnOverlongRefCanBeFetched`.
- **Cost:** Such a mirror push reports two rejections until the ref is renamed.
