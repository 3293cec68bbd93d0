# Delta cycles and the protocol version

## Cycles

The derived pack of an `--unshallow` is thin: some entries are deltas on objects of the client. The rest of the response is
written later, and could hold one of those objects as a delta on the derived entry. A cherry-pick was enough to cause it.

| Option | Outcome |
| --- | --- |
| Derived packs are never thin | Not built. Each file that the client has would be sent whole once more. |
| The rest never depends on a derived entry | Not built. It avoids the cycle, but a base would still follow its delta. |
| **A derived pack lists its thin bases, and the response omits them** | Chosen. The client has them. |

Every base is now an earlier entry, or an object of the client that has no entry. `gittest.DecodePack` checks that for each pack
of the differential tests. Git alone is too lenient: below 100 objects it unpacks, and accepted the cycle. Stock git fails the
same check in partial clones, so only gitfleet's packs get it. 76 seeds of fetch sequences with git 2.39.5 and 10 with git 2.56
found no further fault.

## Protocol v2

Answering git's v2 request in v0 saved one request and lost tags in `fetch --unshallow`. The shortcut was deleted. These ways to
make the added request cheap were considered:

| Option | Outcome |
| --- | --- |
| Keep the refs of the GET on the connection, for `ls-refs` | Rejected. A proxy shares connections, so it breaks P3. |
| Answer the GET from a gateway's cache | Rejected. Git prints a 404 or 429 properly only for the GET. |
| **The owner answers the GET without confirming its term, unless it refuses** | Chosen. The answer has only the object format, which each later request checks again. |

The owner answers `ls-refs` from its cached refs, so an empty fetch still needs one confirmed read and no worker.
