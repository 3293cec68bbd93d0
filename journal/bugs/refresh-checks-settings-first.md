# A refused refresh had already changed refs

- **Found by** an independent model-run test of the command line.
- **Symptom:** With a token that may not change settings, an excessive `--ttl`, or a protected default branch to prune, `repo import` failed after its push.
- **Cause:** The push, the change of settings and the pruning are three writes, and nothing checked the later ones first.
- **Fix:** The command checks the limits, the protection and the token's permission before it pushes. A fault between the writes still leaves the first applied, which the error says.
- **Test:** `TestImport_survivesLostResponseAndFailsWithoutEffect`.
- **Cost:** One more request in a refresh that changes settings.
