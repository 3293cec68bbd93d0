# Ref names that mislead clients, and unprotected refs

## Names

- **Symptom:** with a branch `HEAD`, cargo locked it instead of `main`. A push to `refs/land/refs/notes/commits` reported a landing, but created `refs/heads/refs/notes/commits`.
- **Cause:** three places refused `HEAD`, each for its own input. Pushes applied only Git's syntax.
- **Invariant:** no write creates a ref whose short name means something else to Git, whichever other refs exist.
  `protocol.ValidateNewRefName` has the rule. Pushes, landings and REST writes all reach it in the actor's `checkCommand`, and forks in `newStartRef`.
- **What else handles refs:** whole forks, flattening and restores copy existing names unchanged. An existing ref can be updated and deleted.

| Option | Result |
|---|---|
| Also refuse abbreviated ids, `tags/x` and `origin/x` | Rejected. They are ambiguous only beside another ref or object, and tags such as `20240101` are common |
| Apply the rule to every component | Rejected. `refs/remotes/origin/HEAD` and `refs/replace/ID` are Git's own |
| Let an import create such names | Rejected. The clones of the imported repository would be misled |
| Fail the import | Rejected. The user often cannot change the source. It lists and omits them, unless the repository has them already |

## Existing names

The rule was too wide in two places. A `PATCH` refused an existing branch as `default_branch`, so an import refresh failed after its push.
A fork at a commit refused the default branch that it inherits. Both now accept a name that the repository already has.
The tests that would have shown this had been deleted, because no request can create their refs any more. They now run on data of the previous release, in `test/upgrade`.

The rule was also too narrow: five refs that Git keeps beside `HEAD`, such as `AUTO_MERGE`, do not end with `_HEAD`.

## `deny_force_push`

- **Symptom:** `git push origin :refs/checkpoints/5 +HEAD:refs/checkpoints/6` succeeded in a protected repository.
- **Invariant:** a commit that a ref of a protected repository reaches stays reachable from that ref.
- **Rule:** the server accepts what git pushes without `--force`, except deletions. So a tag does not move even forward.
  Exempting tags was rejected: a commit that only a tag reaches could then be collected.
