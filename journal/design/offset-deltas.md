# Offset deltas for bases in the same pack

## Problem

go-git 5.19 failed with `reference delta not found` on a history of two pushes, and on a depth-1 clone of psf/requests. gitoxide 0.79 was reported to fail after any edit. Git accepts a `REF_DELTA` whose base is in the same pack, so [the first planner](derived-clones.md#reusing-stored-entries) used one wherever a stored distance no longer held: between pushes, and across an omitted entry.

go-git fails only if a delta has both an `OFS_DELTA` and a `REF_DELTA` child, and the first of those has a `REF_DELTA` child of its own. The first generated histories, with 130 pushes of unrelated files, never produced that and passed on the faulty server. Three overlapping files do. The property test therefore checks the structure of each pack and does not rely on a client to notice.

## Options

| Option | Outcome |
| --- | --- |
| Rewrite headers in the gateway while it streams | Not built. The response's length would be unknown, and the cached checksums and hot packs would not apply. |
| Pad each new header's zlib stream with empty blocks to the length of the old header, so that no distance changes | Not built. It does not help where entries are omitted, and sends streams that no other server sends. |
| Record the offset of each written entry, and write a new header where kind or distance differs | Chosen. |

One entry writer now serves planned fetches, derived clones and the leader's recent pushes, for which the worker returns each pack's index. It keeps 16 bytes for each selected object, in a file beyond 2 MiB.

- A base is written before its deltas. An entry that waits for its base is marked, so a cycle between copies in different packs ends in a whole object. That replaced the rule that a base must be in an older pack.
- A derived pack that is not purely stored ranges ends with a table. Later pushes look up the offsets of their bases in it. A depth-1 clone's table also describes each entry, so a subset can be sent with corrected distances.

## Cost

`BenchmarkServe` in µs, one run each on a busy machine:

| Request | Before | After |
| --- | --- | --- |
| Incremental fetch | 6.7 | 7.3 |
| Depth 1, untouched | 4.7 | 6.1 |
| Depth 1, after 1 push | 192 | 453 |
| Depth 1, after 54 pushes | 1,050 | 1,462 |
| Full clone, after 54 pushes | 133 | 379 |

The added 0.25 to 0.4 ms belong to clones whose sending costs 5 ms or more. Thin pushes are no longer one range each, so the derived full clone of a history that arrived in many large pushes is mostly a copy.

The session benchmark first showed 4 to 16% more server CPU an operation, in every run, although a profile attributed only 0.75% to the change. The generator had become the bottleneck: it recognized pushed entries by their bytes, so rewritten headers made it inflate them, and the lower rate reduced the server's batching. With fingerprints that accept either header, four alternating runs gave 696, 692, 685 and 665 µs before, and 678, 727, 614 and 641 after. A single recent push without a `REF_DELTA` on its own objects now bypasses the entry writer, which had caused the 0.75%.

## Protocol v0 for few refs

dulwich sends a filter only in v2, so the v0 answer made its `blob:none` clone complete. Only a `User-Agent` of `git/` and a version now gets v0 in place of v2.

`git fetch --negotiate-only` also needs v2, but its first request equals that of any fetch, and git gives up on seeing v0. Serving it would add a request to every fetch. It stays unsupported for few refs, except with another `http.userAgent`.
