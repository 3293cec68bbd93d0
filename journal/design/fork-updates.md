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
