# Accepting connections on a large node

## Problem

One goroutine accepted every client connection and set it up. In [profiles of the main job](../measurements/many-sessions.md) that
took 24 of about 1,040 µs an operation, which caps a node near 44 cores. Production machines have 32 or 64.

## Options

| Option | Outcome |
| --- | --- |
| Several listeners with `SO_REUSEPORT` | Not built. Any process of the same user that sets the option joins the group and silently takes a share of the clients. A first `bind` without the option detects a running node, but not one that starts at the same moment, nor a later process |
| Several descriptors of one socket | Not built. Each connection would wake every goroutine, and an `accept4` that fails still creates and destroys a socket |
| Setting a connection up on its own goroutine | Not built. The connection limit and the refusal under overload must come before that goroutine is woken |
| **Several goroutines that take turns at one descriptor** | Chosen |

Go's read lock of the descriptor lets one goroutine wait and accept, which takes 11 µs. The other 12 µs run in parallel: the
filter, the registration with the poller, the connection limit and the hand-over. That moves the ceiling to about 95 cores,
and the port stays exclusive. Passing the lock wakes a goroutine, so a node has one acceptor for each 16 CPUs. The
connection limit can be exceeded by one for each further acceptor.

The ceilings are computed from the profile. `go test -bench Server_connections ./internal/gateway/httpserver` has not been run on a large machine.
