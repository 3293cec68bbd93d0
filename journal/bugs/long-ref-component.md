# One long branch name broke every pull

Found by an independent model-run test of Git clients. A client needs the file `COMPONENT.lock`, so a component above 250 bytes failed `git pull` everywhere. Only the whole name had a limit.

Pushes, landings, REST calls and forks now refuse to create such a name. An existing ref can still be read, moved and deleted.

| Option for existing refs | Result |
|---|---|
| Hide them from fetches | `git clone --mirror` would silently lose an acknowledged branch |
| Rename them in the upgrade | Programs that use the name through REST or push to it would break, and pinned versions and backups keep it anyway |
| **List them under an alias in fetches** | Chosen. Nothing stored changes, and every clone gets the commits |

Cost: with protocol v0, a fetch by the full name must use the alias or the id. A push to the alias creates another ref, and the original then gets a new alias.

Tests: the case "long component" of `TestHost_Prepare_appliesRefRules`, `TestUpgrade_repositoryWithAnOverlongRefCanBeFetched` and `TestFindAlias_returnsAStorableAndUnusedName`.
