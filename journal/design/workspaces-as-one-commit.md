# A saved workspace is one commit with unfiltered files

Superseded by [a later fix](../bugs/workspace-filters-and-interruptions.md) in its choice about filters.

## Problem

Sandboxes die with uncommitted work. A shell script that pushed `git add -A` from a copy of the index lost the other branches,
failed on conflicts, and needed a forced push for each checkpoint.

## Invariants

1. Everything that a restore needs is reachable from `refs/workspaces/NAME`. To the server it is an ordinary ref, so compaction, collection,
   forks, backup and failover need no new code. The cluster test prunes before its last restores.
2. A save changes nothing that the user sees, and its first parent is the ref's previous commit.
3. Without `--force`, a restore discards no byte that cannot be checked out again. All checks and downloads precede its first change.

On the client, `git gc` can discard the objects that the cache names, because no local ref holds them. A local ref would appear in
`git log --all` and `git push --mirror`. So a save verifies the cache, and rebuilds it if that fails.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Where is the working tree? | It is the commit's tree, and the index is a parent's tree, as in `git stash` | One tree with `index/` and `worktree/` moves every path. Git's sparse push algorithm compares trees by path, so it would upload everything. REST diffs would be useless. Not built |
| Filters | None. A private Git directory has `info/attributes` that disable them, which is the only way in git 2.31 | `git add` cannot be reversed: it normalizes mixed line endings, strips notebooks, and replaces LFS files by pointers whose content the server cannot store. The cost is that converted files are uploaded once, and encrypted ones in plain text |
| The previous commit | A remembered guess, checked by `--force-with-lease` | A fetch before each save adds a request. A plain push would upload the history of a deleted workspace again |
| Branches | Lines of the message, and parents | A ref for each branch needs forced updates. A fork can read the message with one request |
| Intent-to-add entries | `git add -N` on placeholders | The real file may have another mode, or be deleted |

## Time

`workspace save` after a one-line edit, with 7,000 files in 3,200 directories, a depth-1 clone, git 2.39 and three local nodes. Everything ran on
four cores that other work used about half of the time. Three series of 30 saves alternated between the versions.

| Version | Medians, ms | Slowest, ms |
|---|---|--:|
| `git ls-files --others`, then a second walk for empty directories and special files | 173, 155, 158 | 260 |
| One parallel walk, with `git check-ignore` for untracked names | 145, 128, 136 | 182 |
| Changed files are hashed during that walk | 130, 115, 123 | 176 |

The medians meet the target of 150 ms, and the slowest saves do not. In a trace, the program's start took 20 ms, the walk 40 ms and `git push` 30 to 40 ms.
Turning off Go's garbage collector gained 7 ms, which did not justify a setting.

`BenchmarkWorkspaceSave` gave means of 140, 109 and 117 ms for the last version, and 546, 292 and 404 ms for the first save.
With 30,000 more untracked files and 300 branches, one run took 11 s for the first save, which writes a loose object for each file,
0.4 s for the next, and 4.5 s for a restore.

## Wrong guesses

- A clean `git status` seemed to prove that a restore loses nothing. It hides files with assume-unchanged or skip-worktree, whatever a
  lossy filter removes, and ignored files at a saved path. Each has its own check.
- `git rev-list --missing=print COMMIT^{tree}` fails in a treeless clone. It needs `--no-walk COMMIT`.

## The behavior in release 0.5

### Saving

A save adds one commit to `refs/workspaces/NAME` in `origin`. It changes no ref, index entry or file of the clone, runs no hook, and needs no Git identity.

| Stored | Details |
|---|---|
| Branches and `HEAD` | Every local branch with its commits, and its upstream if that is in `origin`. `HEAD` may be detached or unborn |
| Index | Staged changes, conflicts, and the flags intent-to-add, skip-worktree and assume-unchanged |
| Working tree | Tracked and untracked files, symbolic links, executable bits and empty directories |

Everyone who can read the repository can read its workspaces. Files are stored byte for byte, without line ending conversion, and a Git LFS
file is uploaded as an ordinary file. A file with any other clean filter is stored as `git add` would store it, so git-crypt's files stay
encrypted, and the save fails if the filter fails. Set the filter up before you restore, for example with `git-crypt unlock`. A clone without
it gets the encrypted files, and like `git add`, it cannot encrypt new ones.

A save is not an atomic snapshot, so a file that a program is writing can be stored half written. A save fails if a file shrinks during
each of its four scans, or if other sandboxes save under the same name during each of its 20 pushes. Repeat it then.

Ignored files, remote-tracking branches, reflogs, hooks, configuration, file times and other permission bits are never stored. The following are
not stored either, and both commands print a `not saved:` line for each on standard error. With `--json`, they are also in `omitted`.

- Stashes, and tags, notes and other refs that `origin` lacks.
- The state of a merge, rebase, cherry-pick, revert, `git am` or bisection in progress. Its conflicts are stored.
- The content of submodules and nested repositories. Run the commands in each of them too.
- Whatever a clean filter removes, such as the output in a notebook. The line names the files that a filter changed, also by encryption.
- The Git LFS objects of commits and of the index, if `git lfs push` fails. A repository that requires them then rejects the save.
- Other working trees of `git worktree`, and the patterns of a sparse checkout.
- Sockets, pipes, devices, unreadable directories, and names that Git refuses, such as `git~1`. An unreadable file fails the save.

Each save fast-forwards the ref, also if another sandbox has saved meanwhile, so earlier saves stay in its history and count against the quota.
The commit's tree is the working tree, so `gitfleet repo diff REPO --head refs/workspaces/NAME` shows an agent's uncommitted work.
Where `deny_force_push` is off, `git push origin :refs/workspaces/NAME` deletes a workspace.

A save hashes only the files that changed, with a cache in `.git/gitfleet-workspace` that you may delete. Unfiltered copies of the files stay
in the local `.git/objects` until `git gc` prunes them. A save uploads what differs from
the branches and from the last save of that name. After a small edit in a tree of 7,000 files and 3,200 directories, a save takes about 120 ms, and the
first one about 0.4 s. That is on four shared cores of an AMD EPYC, with the cluster on the same machine: `go test ./test/product -run '^$' -bench WorkspaceSave`.
