# `--shallow-exclude` does not resolve the alias of an overlong ref

- **Found by** an independent model-run test of [ref aliases](long-ref-component.md).
- **Symptom:** `git clone --shallow-exclude=ALIAS` fails with "matches 0 refs". The full name works.
- **Cause:** `cutByRange` resolves `deepen-not` among the stored refs. Only listings have aliases.
- **Open:** No fix was attempted.
- **Test:** `TestUpgrade_repositoryWithAnOverlongRefCanBeFetched` has the expected failure.
