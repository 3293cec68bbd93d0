# The first push chooses the default branch and the object format

## Problem

`git init` of Git 2 creates `master`, and that of Git 3 uses SHA-256. A new repository had `main` and SHA-1. After a first push of
`master`, every clone succeeded with no files. A SHA-256 push was refused, and no request could change the format.

## Invariant

`RepoState.Adoptions` names the settings that nobody has chosen. With `AdoptsBranch` the repository has no branch, except [those of tokens with `push_refs`](../bugs/push-refs-chose-default-branch.md), and with `AdoptsFormat` no
effect and no ancestor. The log entry that ends either condition also sets the setting. A chosen setting is never replaced by a write.

| What else reads or moves the settings | Rule |
|---|---|
| Pushes, landings, REST commits, refs and merges | All end in the actor's `acceptChanges`. Only accepted updates count, and later ones of a batch see the choice |
| `PATCH` of `default_branch` | It clears the flag, also if it names `main`. An entry that would adopt a branch is then stale |
| Large push | The pack is indexed in the format of its updates. If another format wins meanwhile, the updates are rejected before the pack is opened |
| Actor's cache | Version 0 can be loaded in either format, so the format is part of a version's identity |
| Reads that a push overtakes | A later list of refs does not answer for a state with a flag: it would have other ids, or no `HEAD` |
| Fork | It inherits the flags and chooses by itself. A fork restricted to a commit starts with a branch, and has none |
| Backup, restore window | The flags are part of the record |
| Upgrade | Only a creation at cluster version 5 sets them. An older record does not tell whether `main` was chosen |

The fault workload sends three concurrent first pushes in random formats to each of many repositories, and then one of `main`. It requires
one format for all refs, and a default branch whose push did not begin after another was acknowledged. The final audit repeats each check.

## Options

| Option | Result |
|---|---|
| Warn or refuse if the default branch is absent | The user must still act, and a batch's log is rarely read |
| Point `HEAD` at any existing branch while reading | The choice would change with later pushes |
| A second entry after the push | A clone between the two is empty, and a crash leaves it so |
| **Set it in the push's entry** | Chosen. It adds no entry or round trip |

Of several branches in one push, `main` wins, then `master`, then the first.

## The advertisement

An empty repository offers `object-format=sha1 object-format=sha256` for a push. The guess that every client ignores the second
value was wrong: go-git 5.19 fails with "multiple arguments not allowed". libgit2, dulwich and isomorphic-git accepted it. So only a
`User-Agent` of git 2 or later gets both. The server itself takes the format from the width of the pushed ids, from any client.

Git 2.56 pushes either format. Git 2.39 reads only the first value, so its SHA-256 users set `object_format`, or run `repo import`, which rewrites that line.
A fetch advertises SHA-1, so a clone of the empty repository has that format.
