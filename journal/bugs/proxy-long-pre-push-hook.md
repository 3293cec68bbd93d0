# A push after a long pre-push hook got 504 from the proxy

- **Found by** asking what the eviction from the proxy's log of advertisements costs. No release had it.
- **Symptom:** Real git ran a hook while 200 other sessions made 34,000 pushes through the same proxy. Its push then failed as a possible copy.
- **Cause:** The log had 32,768 entries, and every push added one. That evicted the advertisement, without which a push is refused.
- **Fix:** The log has one entry for each pair of a repository and a token, with the pushes since its last advertisement. A hook now fails only if 32,768 other pairs push meanwhile.
- **Test:** `TestPushLog_keepsAnAdvertisementDuringManyOtherPushes`.
