# Revisions, and agreement with Git

## Problem

Reads, forks and `deepen-not` each had a list of ref prefixes. With a tag `1.0` and a later branch `1.0`, a read used
the tag and a fork the branch, so a fork meant to hide later commits contained them. The content endpoints had been
compared with git only on histories that git's own commands write.

## Decisions

- **One resolver, two policies.** A read takes Git's first match. A fork refuses a name with several, even if they point
  to one commit, because the fork's refs would differ. Taking the first match there too is consistent, but it silently
  changes what an existing request gets, and a fork outlives its request.
- **A full ref name is never ambiguous.** Git calls `refs/heads/x` ambiguous if `refs/tags/refs/heads/x` exists. With
  that rule, one pushed tag would make a branch impossible to fork.
- **`ref` with `commit` is a name to create.** Looking it up would let a new tag in the parent turn the fork's branch
  into a tag. The commit fixes the content, so there is nothing to be ambiguous about.
- **Abbreviations keep 7 digits**, not Git's 4. With 6,500 commits, a missing tag such as `2024` would resolve to some
  commit about one time in ten.
- **`orphan` is its own field.** `create_branch` without a parent could have meant it, but its sender more likely
  expects a branch from the default branch. The check reads the version that the commit is built on, so concurrent
  first commits to two branches of an empty repository can both succeed.
- **An edit drops empty directories**, as Git's index does, so the commit has the id that git gives it. That reads each
  subdirectory of an edited directory up to its first file. Looking only for the empty tree's id is free, but misses nested ones.

Median of 21 commits of one file, in ms; three alternating runs of 0b2bdf3 and the new binary on three cores of a busy
machine. The new binary had other changes too.

| Subdirectories next to the file | Before | After |
| --- | --- | --- |
| 30 | 4.3 to 5.1 | 5.9 to 6.2 |
| 2,000 | 11 to 14 | 14 to 17 |
| 30,000 | 113 to 141 | 220 to 249 |

## Differences from git

The test generates objects directly, because git's commands normalize them.

| Difference | Outcome |
| --- | --- |
| Modes such as `100664` and `120777` were reported, compared and rewritten as stored; such a link was archived as a file | Fixed |
| The `encoding` header was ignored | Fixed. WHATWG names cover iconv's common aliases; they read ISO-8859-1 as Windows-1252 |
| Zones such as `+100` became UTC, and names lost leading and Unicode spaces | Fixed |
| Archives and edits kept empty directories | Fixed |
| Two names that are not UTF-8 could look equal, and neither could be edited | `name_base64`, `path_base64` |
| Tags of trees and blobs could not be read | Fixed |
| Git sorts a negative commit time as a huge one, by integer wraparound | Kept as 1970: the time is stored in pack indexes |
| Git shows no name for an author without `<email>` | Kept: the text is the name |
| Git has the status `T`, and puts the commit id in a tar header | Kept: both would break existing readers |

With the fixes, 64 generated histories agreed with git 2.56, and psf/requests and pallets/flask with git 2.39 at 25 commits each.
