# Slow peers and idle connections

## Problem

A client's pace decided how long it held scarce things. 60 pushes at 20 KB/s held all 16 indexing workers, 256 slow
pushes reserved the whole budget for small bodies, and a slow download held one of 256 slots. A small body had 60 s in
total. Idle connections could take every descriptor, or all 20,000 connection slots.

## Request and response bodies

| Option | Outcome |
| --- | --- |
| Reserve memory as bytes arrive | Not built. It only delays the exhaustion. |
| Always spool to a file | Not built. Every body above 16 KiB would pay for a file, and a full disk would stop fetches. |
| Move to a file after a timeout | Not built. It needs a timer and a way to interrupt a read. |
| Blocks from a pool that nobody waits for, and a file when it is empty | Chosen. Slow clients can make others use a file, but cannot make them wait. |

The slot and the reservation are taken once the body is complete, and returned before the first byte of the response.
The buffering of content responses moved from the owner to the gateway, so a slow client holds nothing on the owner. If
the buffers are exhausted, a response is read at the client's speed and holds its worker, as before.

The kernel was the largest buffer. 1,000 clones at 20 KB/s began with a burst that got 423 and 746 operations of the main
job refused in two runs. With `TCP_NOTSENT_LOWAT` at 256 KiB none was; the pauses of [scheduler.md](scheduler.md) were
added at the same time, so the gain is not separated.

## Large pushes

Indexing during the upload saves time only if the client is about as fast as the indexer. Suspending the indexer would
keep its process. So the gateway calls the owner early only after 2 MiB have arrived without falling 1 s behind 4 MiB/s,
counting only the time spent waiting for the client. If the client then falls behind, the gateway cancels the call, which
cannot have been applied, and repeats it when the pack is complete. The tolerated lag grows by 1 s for each 100 MiB, about
the cost of starting again. The followers' copies had to be cancelled too: they followed the spool to its end.

The cost is that a slow client learns of an invalid pack only after the node has stored all of it.

## Connections

Waiting for a free connection slot let 20,000 idle connections stop the main job for 59 s, with 9,181 failures. Now a
new connection replaces an old one. A second-chance clock needs only an atomic store for each request, and spares a
command between its requests. A connection is protected only while a slot, a queue or a transfer permit bounds it, so
trickling a small body gains nothing. The same run then had no failure. Closing a socket waits for its reader's
goroutine, so the accept loop does it in the background.
