# A running collection outlasted the revocation of its token

- **Found by** a model's review of the conditions that are checked at commit.
- **Symptom:** A `gc` with `prune: now` removed objects after the revocation of its token had returned.
- **Cause:** The owner checked the token before it rewrote the packs. The log entry listed only the tokens of pushes.
- **Fix:** The entry of a requested collection lists its token too, so the catalog refuses it and the client gets 401. It needs cluster version 4.
- **Test:** `TestCollection_removesNothingAfterItsTokenIsRevoked`.
- **Cost:** The rewrite still runs to its end. Pushes in the refused batch are decided again.
