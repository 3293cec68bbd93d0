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
the repeat loses its compare-and-swap and git reports an applied push as rejected. The push advertisement therefore
carries `Connection: close`, which costs a second handshake a push. Two cheaper ideas were rejected by reasoning:

- Send `100 Continue` before applying the push. If the machine dies, that packet can be lost although the proposal
  was not.
- Treat a POST that is the first request of its connection as a possible repeat, and answer 504 instead of rejecting
  it. A proxy that pools connections hides that signal.

## Tried and removed

Large packs were handed to `sendfile` on the raw socket. With 64 KB side-band frames that was slower than plain
writes; see [pack-streaming.md](pack-streaming.md).
