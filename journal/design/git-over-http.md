# Git over HTTP

## Problem

A git command is a new connection, a 401 and two or three requests, so HTTP is a large part of its cost. Several of
git's behaviours also turn a small server mistake into a wrong report.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| Protocol version | v0 for at most 64 refs and a resolvable HEAD, otherwise what the client asks for | It saves one request a fetch for about 4 KB at most. Only v2 names an unborn HEAD. The threshold was not tuned |
| Dependency on net/http | `smarthttp` takes a parsed request and a small writer interface | A cheaper HTTP front could be added without moving Git logic |
| Keepalives | Only for a large push, 5 s after its upload has ended | The first one commits the status to 200, after which an unknown outcome can only abort the connection |
| A rejected large pack | Discard the rest of the body, then report | Git reads the report only after it has sent everything |
| Stalls | 60 s without progress, but 15 minutes before a large push's pack | Git computes the pack after it has sent a long command list, and no worker is held yet |

On the net/http path, an idle connection and clients that stopped inside the request head, a small body and a spooled
pack were each closed after 60.3 s.

## The silently repeated push

libcurl repeats a POST when a reused connection closes before any response byte. If the first attempt was applied,
the repeat loses its compare-and-swap and git reports an applied push as rejected. 0b2bdf3 therefore closed the
connection after the push advertisement. With TLS that second handshake was 7% of all server CPU, and two round trips.

| Idea | Outcome |
| --- | --- |
| Send `100 Continue` before applying the push | Rejected. If the machine dies, that packet can be lost although the proposal was not |
| Treat every POST that starts a connection as a possible repeat | Rejected. Other clients and proxies send those all the time, and would lose `fetch first` |
| Recognize the repeat by its TLS session ticket | Rejected. It depends on the client's TLS library |
| Record recent pushes at the owner and look the repeat up | Rejected. A gateway's own refusal would still hide the first attempt |
| **Mark the kept connection with a capability that git echoes** | Chosen for 679e562, and [removed](resent-pushes.md) because it applied a push twice. It returned for repositories without a rewind |

The advertisement keeps its connection only for git 2.29 or later without a proxy's header, and only then offers
`report-status-v2`. The original POST is never the first request of its connection, and the repeat always is. So a
first request with that echo may be a repeat. It is applied if it can be. Any rejection or refusal becomes a message
and an aborted response, which is the unknown outcome that the lost connection was anyway.

The cost: git also starts a new connection when a pre-push hook outlasts the idle timeout. If that push then loses a
race, it fails with the message instead of `fetch first`. Behind a proxy that pools connections the repeat is hidden,
as it was before, because `Connection: close` ends only one hop.

## Tried and removed

Large packs were handed to `sendfile` on the raw socket. With 64 KB side-band frames that was slower than plain
writes; see [pack-streaming.md](pack-streaming.md).

## The behavior in release 0.5

### Writers that race on one branch

After a push has been rejected with `fetch first`, the server answers the next fetch of each losing token in turn, so that a loop of
`git pull --rebase && git push` usually succeeds at its first attempt. Such a fetch waits for at most 20 s, or 3 s with another client than git, and then
sees the current refs. A writer that does not push within 2 s loses its turn, and a much faster one passes slow ones. A winner that pushes again within a second first lets the current turn end.
Other requests do not wait, unless they share a writer's token or follow a push that had nothing to send. Such a push looks like a loss at first.
[Landing](../../docs/merging.md) needs no turn and is much faster.

### Fetch

| Feature | Support |
|---|---|
| v0 | `multi_ack_detailed no-done thin-pack side-band-64k ofs-delta shallow deepen-since deepen-not deepen-relative no-progress include-tag filter allow-tip-sha1-in-want allow-reachable-sha1-in-want symref object-format` |
| v2 | `ls-refs=unborn`, `fetch=shallow filter wait-for-done`, `server-option` (ignored), `object-format` |
| Shallow clones | `--depth`, `--deepen`, `--shallow-since`, `--shallow-exclude`, `--unshallow` |
| Filters | `blob:none`, `blob:limit=N`, `tree:0`, also with a depth. Others are errors |
| Fetch by id | Any stored or inherited object that is not [hidden](../../docs/repositories.md#hiding-later-history). An unreachable one is readable until it is [collected](../../docs/garbage-collection.md) |
| Keepalives | Every second once planning the pack has taken 3 s. A later failure is a side-band error |

A client that asks for protocol v2 is answered in v2, and any other in v0. A fetch differs from stock git in these ways:

- A stored delta is reused if the client gets or has its base. Otherwise a new delta is tried on the nearest version of
  the same path, and for a large object on a few others of similar size. A base precedes its deltas, which are `OFS_DELTA` if the client accepts that.
- Once a collection has removed objects, a v0 negotiation of git itself that finds no common commit ends with an `ACK` of the zero id. Git would reject `NAK` if an earlier round had acknowledged a removed commit.
- A filtered fetch gets a thin pack only if the client accepts offset deltas.
- Fewer bases are tried than in git, so a few packs are larger than git's.
- `--unshallow` may send an old object again that the client has only from a recent push.
- `--shallow-since` and `--shallow-exclude` do not declare a commit behind the new boundary shallow.
- If a new merge leads behind the boundary of a shallow clone, a v2 fetch of git itself moves that boundary back to the branch point, and sends no older history. It does so if that point has at least 256 generations of ancestors and is nearer to the boundary than to the root.
- `--deepen=N` adds N commits behind each shallow commit, like git 2.39 and unlike 2.56.

### Push

| Feature | Support |
|---|---|
| Capabilities | `report-status report-status-v2 delete-refs side-band-64k quiet atomic ofs-delta push-options`. After a redirect, `agent` and `report-status-v2` vary, because their echo identifies the push. Thin packs are accepted |
| Push options | `admit-objects`. Others are ignored |
| Shallow clients | Accepted if the repository has the history behind their boundary; otherwise `shallow update not allowed` |
| `refs/land/BRANCH` | [Lands](../../docs/merging.md) the commits on the branch. With `report-status-v2`, `option new-oid` is the new tip |
| Stale clients | Fork points, recent tips and recently cloned commits are advertised as `.have`, so they do not upload their whole history |
| Many refs | Git itself needs minutes to prepare an HTTP push of over 10,000 refs. `gitfleet repo import` avoids that |
| Ref names | Git's rules, with `refs/` and two more components. A component of a new name has at most 250 bytes, so that clients can store it in a file. Branches name commits. `a` and `a/b` cannot coexist, but one push can replace one by the other. The default branch cannot be deleted |
| Misleading names | A new ref is refused if its name after `refs/`, `refs/heads/`, `refs/tags/` or `refs/remotes/` is `HEAD`, `@`, a name such as `FETCH_HEAD`, or 40 or 64 hexadecimal digits, or starts with `HEAD/`, `refs/`, `-` or `+`. This holds for landings, forks and REST too. An existing one can be read, updated and deleted |
| Longer names from earlier releases | Fetches list an alias, in which the component ends with `-truncated-HASH`. Pushes and REST use the full name, and a v2 fetch can too. A push to the alias creates a separate ref |
