# One long branch name broke every pull

Found by an independent model-run test of Git clients. A client needs the file `COMPONENT.lock`, so a component above 250 bytes failed `git pull` everywhere. Only the whole name had a limit.

Pushes, landings, REST calls and forks now refuse to create such a name. An existing ref can still be read, moved and deleted.

| Option for existing refs | Result |
|---|---|
| Hide them from fetches | `git clone --mirror` would silently lose an acknowledged branch |
| Rename them in the upgrade | Programs that use the name through REST or push to it would break, and pinned versions and backups keep it anyway |
| **List them under an alias in fetches** | Chosen. Nothing stored changes, and every clone gets the commits |

Cost: with protocol v0, a fetch by the full name must use the alias or the id.

A push to the alias at first created another ref, and the original then got a new alias, so a clone's `git push` succeeded without updating its branch.
Such a creation is now rejected. Applying it to the original was rejected: the advertisement for a push has the full name, so git sends no old value to compare.
`TestUpgrade_rejectsAPushToTheAliasOfAnOverlongRef` shows it.

Tests: the case "long component" of `TestHost_Prepare_appliesRefRules`, `TestUpgrade_repositoryWithAnOverlongRefCanBeFetched` and `TestFindAlias_returnsAStorableAndUnusedName`.
