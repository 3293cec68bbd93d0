# Commits in CP932 and other iconv encodings were not converted

- **Found by** an independent model-run test of content reads.
- **Symptom:** REST showed U+FFFD for commits whose `encoding` was `CP932`, `CP936`, `CP949`, `CP950`, `eucJP`, `latin-1`, `latin9` or `cp850`.
- **Cause:** Git passes the name to iconv, and the server knew only the WHATWG names.
- **Fix:** `findEncoding` also tries the IANA names, a table of iconv's aliases, and the name without separators.
- **Test:** `TestConvertToUTF8_acceptsIconvNames`.
- **Rare encodings:** `golang.org/x/text` has no decoder for EUC-TW, ISO-2022-KR, JOHAB and others. They now go to the C library's iconv, as in Git. The binary already links that library for SQLite. `TestConvertToUTF8_usesIconvForRareEncodings` shows it.
- **Cost:** A worker loads the host's iconv module for such a commit. Without the module, the text stays unconverted.
