# An import overwrote a repository that took the name meanwhile

Its fallbacks for 5c1499f are superseded by [the upgrade policy](../design/upgrade-policy.md).

- **Found by** an independent model-run test of the command line.
- **Symptom:** If the repository was deleted and its name reused during a refresh, the refresh overwrote the new repository's refs and settings, and reported success. A first import failed, and advised deleting the new repository.
- **Cause:** A refresh, and a push with `--admit-objects`, addressed the repository by name with the caller's token. The cleanup took the refusal of its own token for a failed deletion.
- **Fix:** Each request of an import carries the id in `X-Gitfleet-Repository-Id`. The gateway passes it as `Target.ID`, which the owner already checks. A repository token could not do that, because it may neither change settings nor admit objects.
- **Test:** `TestImportDoesNotChangeRepositoryThatTakesTheName` replaces the repository before each request in turn. `TestRepositoryIDHeaderRejectsInvalidUse`.
- **Cost:** One request header, and `Client.WithRepositoryID`.

## Open: through a node of 5c1499f

That release ignores the header. An independent model-run test showed that a refresh through it overwrote the other repository and exited with 0, and that a first import advised deleting it.

- **Partial fix:** `Client.GetRepository` and `UpdateRepository` compare the id in their response. A refresh calls the first after the download of the source and after the push, so it fails. A first import no longer gives that advice. This costs a refresh one request.
- **What remains:** If the name is taken after the first of these calls, a refresh or a push with `--admit-objects` changes the other repository before it fails. That includes its settings, such as the TTL, if the name is taken just before that request. By the code, if it is taken just before the last request of `--prune`, the other repository can lose a branch with the same name and tip that is not its default, and the import succeeds.
- **Rejected from the code:** That release checks an id only in a repository token, which may neither change settings nor admit objects. Refusing its nodes would stop every import into a cluster that is not upgraded, and behind a load balancer a probe does not select the node of the push.
- **Test:** `TestUpgrade_knownIssueImportThroughAReleasedNodeChangesTheRepositoryThatTookTheName` asserts the partial fix, and expects the failure.
