# A refresh misjudged whether its push had been sent

- **Found by** an independent model-run test of the command line.
- **Symptom:** A proxy forwarded the push, lost the response and answered 503. The refresh pushed again, and overwrote a later push. After a refused connection it did not push again, and failed although other URLs worked.
- **Cause:** The import took every 503, and nothing but a 429 or 503, as proof that the push had no effect.
- **Fix:** A 503 counts only if its body quotes the request id, as that of a node does. The import uses the client's classification, which covers a refused connection. A refusal no longer erases the record of an earlier unanswered attempt.
- **Tests:** `TestImport_doesNotUndoARollbackThatFollowsItsLostResponse` and `TestImport_usesTheNextURLIfTheConnectionOfItsPushIsRefused`.
- **Cost:** A refresh reports an unknown outcome if a proxy answers its push with 503 without having forwarded it.
