# A search for U+FFFD matched invalid bytes

- **Found by** a model's comparison of `search` with `git grep -F`.
- **Symptom:** A `q` with U+FFFD also listed the lines that have a byte which is not UTF-8 in its position.
- **Cause:** Go's `regexp` decodes each such byte as U+FFFD.
- **Fix:** The search decodes it as a surrogate, which `.` and negated classes still match. That also covers `ignore_case` and `regex`.
- **Test:** `TestDiffsAndSearches/lines`.
- **Cost:** A line that is not UTF-8 is matched through a reader, without the backtracking matcher. The slowdown was not measured.
