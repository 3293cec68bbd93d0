# One HTTP server

## Problem

0b2bdf3 had two. [Bare descriptors and a parser of its own](http-fast-path.md) served small plain Git requests. Every
TLS connection was accepted there, converted and given to net/http, so the fleet scenario paid for both and gained from
neither. Half-close and pipelining had to be fixed twice, and the acceptor did not work under gVisor.

In a profile of TLS sessions at 0b2bdf3, conversion was 2.2% of all CPU, stack growth 2.5%, the separate `close_notify`
packet 1.2%, and net/http's reader goroutine 0.6% plus its wake-ups.

## Options

| Option | Outcome |
| --- | --- |
| net/http alone | Not built. By the profile it keeps about 7% for stacks, goroutines, timers and header copies |
| fasthttp | Not built. A handler cannot write keepalives while it runs without a pipe and a goroutine |
| **One connection loop on `net.Listener`, with `http.ReadRequest`** | Chosen: 9% less CPU per operation with TLS, by the [method](../measurements/fleet-scenario.md#method) for a busy machine |
| That loop with a parser of its own | `ReadRequest` is 2.2% of all CPU, and framing errors there are security holes. [Later built](client-path.md) for the simplest requests only |
| That loop on an epoll instance of its own | Not built. Accepting, closing and failed reads bound its gain at about 4% |

Wrong guess: the gain would be 14%, the sum of the shares above and of net/http's frames. Much of that time was cache
misses, which moved to whichever code ran next.

## What the loop does differently

- Goroutines are reused, because a handshake needs a large stack.
- The last response, `close_notify` and the FIN share one packet, and the TLS records of one write share a system call.
- A request is acknowledged by its response. An ACK is sent early only if a read has to wait after input, which is
  when a client with Nagle's algorithm would stall.
- Session tickets are off. No git process can use another's, and each costs an encryption and bytes.
- An aborted HTTP/1.0 response ends with a reset, so it does not look complete.

## Cost

Plain HTTP lost its parser and poller, which the [single connection of a push](git-over-http.md#the-silently-repeated-push)
repays. The project owns the framing of responses; a property test reads it with net/http's client.
