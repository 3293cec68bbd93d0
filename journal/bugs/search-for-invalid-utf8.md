# A search refused text that is not UTF-8

- **Found by** a model's comparison of `search` with `git grep`.
- **Symptom:** A plain `q` in Latin-1 got 400, where `git grep -F` lists the lines.
- **Cause:** Plain text was compiled as a regular expression, which must be UTF-8.
- **Fix:** Such a `q` is matched as bytes. With `regex` or `ignore_case` it still gets 400, because its characters are unknown.
- **Test:** `TestDiffsAndSearches/lines`.
- **Cost:** None.
