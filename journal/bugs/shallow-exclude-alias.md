# `--shallow-exclude` did not resolve the alias of an overlong ref

- **Found by** an independent model-run test of [ref aliases](long-ref-component.md).
- **Symptom:** `git clone --shallow-exclude=ALIAS` failed with "matches 0 refs". The full name worked.
- **Cause:** `cutByRange` resolved `deepen-not` among the stored refs. Only listings had aliases.
- **Fix:** It resolves through `AliasedRefs`, which computes the listed names of the refs that start like the alias.
- **Elsewhere:** The only other name in a fetch request is `ref-prefix`, which already matches aliases. `want-ref` is not offered. Pushes and REST list the full name, and take it.
- **Tests:** `TestUpgrade_repositoryWithAnOverlongRefCanBeFetched`, with real git in both protocol versions, and `TestAliasedRefs_Find_resolvesOnlyListedAliases`.
