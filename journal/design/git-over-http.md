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
