# Updating a fork from its parent

## Problem

Pushing a parent's 4 MB change into 10,000 forks stores it 10,000 times, on three replicas. Sharing the parent's newer layer must not reveal
its other new objects or refs (P4), and must survive the parent's deletion (P5).

## Lineage

| Option | Why not |
|---|---|
| Replace the parent's layer by the newer one | Its new refs and all its objects would appear |
| A list of restricted layers with a root each | Every visibility check, reachable set and derived clone would need several roots |
| **Put the parent's current layers first, as the restricted ancestors, with the merged commit as the root** | Chosen. No reader changes |

A whole fork keeps its old ancestors behind the new ones, so it has the same refs, and some packs twice. A restricted fork replaces its restricted
ancestors, which is right only if the new root descends from the old one and the new layers still hold its tags and delta bases. The actor checks
that, and the gateway copies otherwise. After an update by 300 first-parent commits of libgit2, a whole and a restricted fork each had 0 bytes of their
own, and their clones were as large as the parent's.

## Pins

The fork's pin on its parent gains a row for each later version, and all end together. Releasing a superseded version earlier looked easy,
but a check that finds it unused can race with a merge that pins the same version again, and forks of the fork may read it. So the count
is limited to 64, and small updates are copied. A forced recovery restores each claimed version.

A pin also outlives an attempt that shares nothing. A refused `fast_forward`, or a `rebase` that copied after all, kept a later secret of
the parent on disk. The gateway now asks first whether the merge is a fast-forward. A `merge` with a conflict still leaves its pin, so `gc`
names the retaining forks.

## Finding the missing objects

The gateway negotiates like a Git client: the source lists ancestors in growing pages, and the target says which it has. Offering the target's
refs instead would fail in the usual case, where the parent has moved to commits that the fork does not know.

## The fork point

A whole fork is created without an actor, so nothing knows its commit ids then. Deriving the fork point from the lineage fails after flattening,
an update or a collection. Until the first write it is simply the default branch, and the first effect records it.

## The behavior in release 0.5

### Merging through the API

```sh
api repos/team/baseline/merges -d '{"source_repo": "team/agent-1", "source_ref": "main", "strategy": "squash"}'
gitfleet repo merge team/baseline main --from team/agent-1 --strategy squash
```

| Field | Meaning |
|---|---|
| `source_ref` | The branch, tag or commit to merge. It must have only one meaning |
| `source_repo` | Its repository, by default the same one. The token must be able to read it, for example through [`read_repos`](../../docs/tokens.md) |
| `branch` | The branch to update, by default the default branch |
| `expected_tip` | Optional. The merge gets 409 `conflict` unless the branch is at this commit |
| `message`, `author` | Optional, for `merge` and `squash`. By default the message names the source, and the author is that of the source commit |

| `strategy` | Result |
|---|---|
| `fast_forward` | The branch moves to the source. If it has commits that the source lacks, the answer is 409 `conflict` |
| `merge` | A merge commit, as with `git merge --no-ff` |
| `squash` | One commit with the merged tree, as with `git merge --squash` |
| `rebase` | A fast-forward, or else a replay of the source's commits, none of which may be a merge |

The setting `landing` affects neither these strategies nor a [REST commit](../../docs/api.md) with `land`, which always adds one commit to the tip.

The answer is 201 with the branch's new tip in `id` and its former one in `previous_id`. They are equal if there was nothing to merge.
`fast_forward` and `rebase` create a branch that does not exist. A conflict gets 409 `merge_conflict`, whose error has the `paths` and the `current_tip`.

A merge from another repository copies only the objects that the source commit reaches and the target lacks, so you can delete the source
afterwards. A `squash`, and a `rebase` that does not fast-forward, store only the files and directories of the new commits. The source's
commits do not become readable in the target, and after a `squash` neither do the files that only their history has.

A fork that merges more than 64 KiB or 32 commits **from its parent** copies nothing: it shares the parent's new
layers, of which only the history of the source commit becomes readable. It copies after all in these cases:

- The source is not the direct parent, but for example its parent. Update a chain of forks from the oldest to the newest.
- The strategy is `squash`, or `rebase` without a fast-forward. Use `merge` to update many forks that have commits of their own.
- The fork is [restricted](../../docs/repositories.md#hiding-later-history) to, or last shared, a commit from which the source does not descend.
- `source_ref` is the id of a commit that is not on the parent's default branch.
- The fork has already pinned 64 later versions of its parent, or would have so many layers that it needs a flattening. It keeps those versions until it is deleted.

Pulling from the parent and pushing to the fork with git always stores a copy. So merge through the API, and then pull from the fork.
