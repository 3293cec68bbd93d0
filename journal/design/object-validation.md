# Object validation

## Problem

0b2bdf3 checked objects only as far as its own parsers needed. A 63-byte tag passed, and then every clone failed,
because Git's tag parser requires 64 bytes. `.gitmodules` was not read at all. In the other direction there was no
override, so Behat/Behat (one tree with a duplicate entry) and jelmer/dulwich (four trees with `.git`) could not be stored.

## Decisions

**Parsing and checking are separate.** Putting the size check into `ParseTag` was the shortest fix, but readers use that
parser: a stored short tag would have failed every walk that reaches it. `ValidateTag` and `ValidateCommit` run only on a push.

**An admission is not recorded.** The options were:

| Option | Cost |
| --- | --- |
| A repository setting that turns checks off | A repository token could then push anything |
| A stored list of admitted ids | A new field in effects, databases and layers, a version gate, and a rule for restricted forks |
| Ids in a push option; a stored object is exempt | Chosen. No stored format changes, and a fork inherits exactly the admissions whose objects it can see |

"Stored, so exempt" is wrong for blobs: push a harmful file under another name, then rename it to `.gitmodules`. A stored
blob that fails is therefore exempt only if a stored tree already has it as that control file. The delta base shows that
at no cost. Otherwise the trees of the stored parents are searched, breadth first, which happens only after a failed check.

**Blobs are checked after indexing.** A blob can precede or follow its tree, be a delta, exceed the size that the indexer
passes to its visitor, or come from an earlier push. Two bits in the link record mark it, and the link pass loads it by
id, which covers all four. A `.gitattributes` below 2,048 bytes needs only its size from the index.

**Names are checked on every entry.** 0b2bdf3 skipped the entries that a tree shares with its delta base. With an override,
that would make the verdict depend on the client's choice of deltas, and a refusal would list only the first tree of a
chain. One table lookup per byte now sorts out the ordinary names, and only the rest get the alias checks.

**The configuration parser is our own.** An INI library reads quotes, continuation lines and `[section.name]` differently
from Git, and each difference is a way around the check.

## Measurements

Both histories now import with one retry. They, psf/requests, pallets/flask, django/django and git/git clone back with the
same refs and objects.

Validating a tree of 30 entries, four of them dot files (best of 30 runs, three times in alternation, on a busy machine):

| Version | As a delta with one changed entry | Whole |
| --- | --- | --- |
| 0b2bdf3 | 0.75 µs (one outlier of 1.5) | 1.9 µs |
| Alias checks for every name that starts with `.g` | 1.25 µs | 1.3 µs (one outlier of 2.5) |
| Alias checks only if the fifth byte allows an alias | 1.0 µs | 1.0 µs |

`BenchmarkIndexSmallPack` takes about 180 µs per push with one more allocation (142), and the difference is within its
noise on that machine (160 to 250 µs for both versions).

The differential test ran once with 12,000 seeds per object format against Git 2.39.5 and 2.56.0; CI runs 1,000. Nothing
was accepted that Git refuses, apart from the documented checks. It corrected three wrong guesses, all on the strict side:

- Git accepts a submodule entry named `.gitmodules` if its id is that of a blob.
- Git stops reading a blob at a byte order mark, although it reads the same file in a work tree past it.
- Git accepts `https://host:80:80:` as a submodule URL.

## Tree depth

Git 2.56 refuses to walk more than 2,048 nested directories, so such a push broke every later fetch and checkout.

| Option | Verdict |
| --- | --- |
| Walk each pushed commit's tree, as Git does | Not built: it reads every tree twice, and stored trees on every push |
| Store each tree's exact height in the pack index | Not built: it needs every subtree link, and the indexer collects only those that a tree's delta base lacks |
| Find the longest chain among the links that the pack adds, and read trees only below level 64 | Released in 679e562, and wrong: pushes that each add fewer than 64 levels escape it, and so does a chain that passes through a link kept from a delta base |
| Store an upper bound of each tree's height | Chosen |

A tree's bound is the larger of its delta base's bound, if the two share a subtree, and one more than the bound of each new
subtree. It fits in a field of the index record that only commits used, so the format keeps its version. A tree is read only
if its bound exceeds the limit or depends on itself, as when a directory is a delta on its own parent. The verdict is therefore
exact. A tree in an older index is measured; see [old-index-depth.md](../bugs/old-index-depth.md).

## The behavior in release 0.5

### Refused unless admitted

| Object | Checks |
|---|---|
| Tree | `duplicateEntries`, `treeNotSorted`, `hasDot`, `hasDotdot`, `hasDotgit`, `fullPathname`, `largePathname`, `badFilemode` (unknown file type), `nullSha1` (submodule) |
| Commit | `missingAuthor` and `missingCommitter` (misplaced header), `multipleAuthors`, `nulInCommit` |
| `.gitmodules` | `gitmodulesSymlink`, `gitmodulesBlob`, `gitmodulesName`, `gitmodulesUrl`, `gitmodulesPath`, `gitmodulesUpdate`, `gitmodulesLarge`, `gitmodulesParse` (byte 0x00 or 0xff) |
| `.gitattributes` | `gitattributesBlob`, `gitattributesLarge`, `gitattributesLineLength` |

`.git` and those two names count in any directory, in any case, and under their NTFS and HFS+ aliases.

### Always refused

| Fault | Checks |
|---|---|
| A malformed tree | `badTree`, `emptyName` |
| A missing or invalid commit header | `missingTree`, `badTreeSha1`, `badParentSha1`, `missingAuthor`, `missingCommitter` |
| The same in a tag, or a tag below 64 bytes (SHA-256: 88) | `missingObject`, `badObjectSha1`, `missingTypeEntry`, `missingType`, `badType`, `missingTagEntry`, `missingTag` |
| A malformed header | `nulInHeader`, `unterminatedHeader`, `badGpgsig`, `badHeaderContinuation` |
| A link to an absent or mistyped object, except a submodule's commit | `nullSha1`, `gitmodulesMissing`, `gitattributesMissing` |
| Too many nested directories | `core.maxTreeDepth` |
| An unknown type, a delta below 4 bytes, one object twice in a pack, or a SHA-1 collision attack | `unknownType` |

### Accepted

| Irregularity | Checks |
|---|---|
| Any author, committer or tagger value, unlike Git | `badDate`, `badDateOverflow`, `badEmail`, `badName`, `badTimezone`, `missingEmail`, `missingNameBeforeEmail`, `missingSpaceBeforeDate`, `missingSpaceBeforeEmail`, `zeroPaddedDate` |
| Zero-padded modes, unlike Git | `zeroPaddedFilemode` |
| Unusual permission bits | `badFilemode` |
| Irregular tags | `missingTaggerEntry`, `extraHeaderEntry`, `badTagName` |
| Symbolic links that Git does not follow | `gitattributesSymlink`, `gitignoreSymlink`, `mailmapSymlink` |
| A syntax error in `.gitmodules`; the settings before it are checked | `gitmodulesParse` |

### Stricter than Git

- A mode of unknown file type, or of over 10 digits. The latter cannot be admitted.
- `.gitmodules` or `.gitattributes` as a submodule, or as part of a name with backslashes.
- `.gitmodules` above 8 MiB, or with byte 0x00 or 0xff. It is also checked after a byte order mark.
- `%0a` in a relative, `git://`, HTTP or FTP submodule URL; an HTTP or FTP URL with several ports or no host.
