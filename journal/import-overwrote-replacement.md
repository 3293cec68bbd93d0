# An import overwrote a repository that took the name meanwhile

- **Found by** an independent model-run test of the command line.
- **Symptom:** If the repository was deleted and its name reused during a refresh, the refresh overwrote the new repository's refs and settings, and reported success. A first import failed, and advised deleting the new repository.
- **Cause:** A refresh, and a push with `--admit-objects`, addressed the repository by name with the caller's token. The cleanup took the refusal of its own token for a failed deletion.
- **Fix:** Each request of an import carries the id in `X-Gitfleet-Repository-Id`. The gateway passes it as `Target.ID`, which the owner already checks. A repository token could not do that, because it may neither change settings nor admit objects.
- **Test:** `TestImportDoesNotChangeRepositoryThatTakesTheName` replaces the repository before each request in turn. `TestRepositoryIDHeaderRejectsInvalidUse`.
- **Cost:** One request header, and `Client.WithRepositoryID`. A node of an earlier release ignores the header, so a refresh through it still overwrites the other repository, as an independent model-run test showed. The upgrade steps say to import through upgraded nodes.
