# Repositories with many refs, and other expensive requests

All figures are from a busy machine, where identical runs differ by 20% or more.

## Problem

Git needs every ref before a push, and every branch before a default fetch. For each such request the worker built the
list, the owner decoded and encoded it, and the gateway decoded it, encoded it as text and copied it to a temporary file.
In a profile of `many-refs`, decoding the list took 11%, page faults 10%, and the stable sort of a loading actor 6%.

## Options

| Option | Outcome |
| --- | --- |
| Compress the response | Not built. Distinct ids shrink to a half at best, and a client without gzip would cost more than before |
| Pages of the list, cached at the owner and invalidated by each push | Not built. It is a second structure to keep consistent with the refs |
| **Send the layer's own sorted runs, named by their hash** | Chosen. They are already immutable, and shared between versions and forks, so nothing is invalidated |

A run is now one string: the entries, then their offsets. That is also its wire form. The owner's answer names the runs
above 8 KiB and contains the others. A gateway that lacks one asks again, with the hashes that it has. It merges the runs
while it writes the response, under the limiter. An `ls-refs` request that selects at most 512 refs is still answered by
the owner, so a fetch of one branch moves no run.

## What each change gained

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Runs as strings, sorted through indexes | Loading 20,000 logged refs, ms | 12.3, 19.5 | 7.6, 8.3 |
| The same with integer sort keys, in a slower period | The same | 20.9, 21.6 | 9.5, 9.9 |
| A directory of a new name is searched only if the name's predecessor shares it | Creating 1,000 refs of 490 components, ms | 69, 73 | 10, 13 |
| All of these, and cached runs | Server CPU of a push beside 27,000 refs, ms, one run | 27.6 | 12.1 |

The gain of the integer keys alone is within the noise. Half of what remains of a push is the gateway's merge, its hexadecimal
encoding and the write to the client. The cache holds 96 MiB, about two million refs. Beyond that, a request transfers
its runs again, at about 50 bytes a ref.

## Profiles without a change

| Load | Where the server's CPU time goes |
| --- | --- |
| Pushes of 900 KB | Writing three logs 20%, of which 5 points are the zeros that small batches write ahead between large ones. Sockets 12%, TLS 11%, validation 9%, copies in memory 12%. No single copy exceeds 2% |
| Pushes of 1,000 refs, before the changes above | Deciding the push 34%, of which sorting and merging were 15 points. The rest is spread over parsing, sockets and the log |
| 16 writers on one branch | Sockets and scheduling of the losers' requests. The worker takes 3%. On four vCPUs shared with the generator there were 102 and 107 winners/s, against 153 twice at 0b2bdf3. A fetch has one more request since it is answered in protocol v2. Neither the kernel's default timer slack nor one thread a node helped |
| Forks and clones of a small parent | Scheduling 23%, sockets 16%, log writes 13%, Raft 8%, the catalog 4%. A fork is three log entries and a confirmed read, so a large gain needs fewer entries |
