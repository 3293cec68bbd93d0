# One long branch name broke every pull

Found by an independent model-run test of Git clients. A client needs the file `COMPONENT.lock`, so a component above 250 bytes failed `git pull` everywhere. Only the whole name had a limit.

Pushes, landings, REST calls and forks now refuse to create such a name. An existing ref can still be read, moved and deleted, and deleting it repairs the pulls.
Hiding it from listings was rejected: `git clone --mirror` can store it, and would silently lose an acknowledged branch.

Test: the case "long component" of `TestHost_Prepare_appliesRefRules`.
