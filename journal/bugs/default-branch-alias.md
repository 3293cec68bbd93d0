# A v0 clone failed if the default branch had an overlong name

- **Found by** an independent model-run test of the gateway and landing fixes.
- **Symptom:** Git reported `no such remote ref`.
- **Cause:** HEAD named the full name, but only the [alias](long-ref-component.md) was listed.
- **Fix:** HEAD names the alias, in v2 too.
- **Test:** `TestFetches_nameTheAliasOfTheDefaultBranch`.
