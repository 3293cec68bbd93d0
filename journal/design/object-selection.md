# Selecting the objects of a fetch

## Problem

Most fetches are of one small push, and must not cost more in a large or much-pushed repository. Git marks the client's complete trees as uninteresting first, which costs time proportional to the source tree.

## Options

**Send the stored packs that are newer than the client's tip.** Rejected by reasoning. A pushed pack may omit an object that the server has and the fetching client lacks, such as a reverted file for a depth-1 client. It may also hold commits of other branches, or deltas on them.

**Compare each commit's tree with its parents' trees.** Chosen as the general method. Entries are compared as raw bytes, so only changed entries are looked up. Parents are processed before children. The other order is wrong in combination with skipping trees that are already selected: after a revert, two trees would each rely on the other. A clone has no client trees to rely on, so it goes newest first and compares with the previously visited commit.

A comparison by path does not see renames. Links never lead to a newer pack, so only the selected objects in packs no newer than the client's commits can be redundant. If those exceed 128 KiB, the client's trees are walked as git does.

**Prove at push time that the pack is exactly the commit's diff.** Added on top. The push runs the comparison while the trees are cached and sets one bit in the index. `BenchmarkServe` (5,000 files, 54 pushes, 16 haves, packs in memory), in µs, three alternating runs at a load average near 100:

| | tree comparison | with the bit |
| --- | --- | --- |
| trees cached | 12.8, 11.1, 8.9 | 34.9, 8.9, 5.3 |
| object cache empty | 69, 64, 92 | 41, 35, 8.0 |

The machine was noisy: a third binary with the same incremental path gave 9.8, 5.1, 5.1 and 6.8, 5.9, 8.8. The bit gains little while the trees are cached, and the push pays for one comparison. It is for the workers whose many actors evict each other's trees.

## Full clones

The first guess was that one cached walk per baseline would be enough. On a history of a million objects the walk took 3.5 s, half of it inflating trees, and more than sending the 1.7 GB. Every first clone paid it.

Ingest already looks up every link, so it now records whether the pack's commits reach all of its trees and blobs. If a clone wants every commit of the leading packs, it takes them whole from the index. Time to first byte on the cluster is then 0.34 s.

Stored reachability bitmaps were not built. They would help the remaining case: a clone or a fork that reaches only part of a large pack walks it once, which took 4.4 s for `main~500` of that history. That matters if one baseline is forked at many different commits.

## Failures

- Review found a duplicate object. A restricted fork pushes an object whose older copy is hidden. A restricted fork of that fork sees the older copy again, while the commit-diff bit still selected the newer one. The shortcut now requires that the whole pack is visible.
- Stock git's `deepen-since` and `deepen-not` declare commits shallow that lie behind a merge on the boundary and are never sent. Copying that made a later `--unshallow` over v0 fail with `error in object: unshallow`, in 5 of 40 random histories. The boundary is now limited to reachable commits.
- Concatenated pushes contain `REF_DELTA` entries whose base is in the same pack. If that pack is also thin, a partial clone fetches those bases again by id, with everything that they reach. One of 200 random histories showed it, as an extra tag. A fetch with a filter and without [offset deltas](offset-deltas.md) gets a self-contained pack.
- libgit2 1.9.7 rejected two things that git accepts: `object-format` as the last capability, and a newline after a v0 `shallow` line.
- The differential test first used `file://` as its reference and reported missing tags. A v0 client over HTTP follows different tags depending on whether it keeps or unpacks the pack, with stock git as the server too. The reference is now `git http-backend`, with the same `fetch.unpackLimit` on both sides.

## Short branches beside a long one

A walk in the order of generations ends when no wanted commit is queued. A new commit on an orphan branch or an old release branch has a
low generation, so the walk first visited the client's whole main branch. In a linear history of 400,000 commits on a busy machine:

| Request | Change | Before, ms | After, ms |
| --- | --- | --: | --: |
| A new orphan commit | An incremental fetch orders commits by pack first | 122 | 2.5 |
| `--deepen=1` of a new and an old branch | Look for the shallow commits first without passing them | 133 | 1.0 |

A parent that the client names is no longer queued, which does the same for a new commit on an old branch. Ordering every walk with exclusions by pack
was tried first. A merge between repositories pages through ancestors with and without exclusions and needs one order for both, so only fetches use it.
