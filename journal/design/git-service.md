# One service beneath every transport

## Problem

Git and REST each had their own sequence of authentication, authorization, pacing of rejections and admission. Spooling, keepalives and replanning
were methods of an HTTP request, and REST writes called into `smarthttp`. REST selected policy by comparing pointers to metrics, and by a second table of
URL patterns. A proxy's protocol and LFS would each have added a third sequence, and a restriction of tokens would have needed a check in each.

## Decision

`gateway/gitservice` has `Authorize`, `Admit`, the table of work classes and Git's operations. It imports no HTTP package.

- The push advertisement is two calls. HTTP redirects to a stamp, or chooses capabilities, between reading and sending it. A callback would have hidden that.
- What only a transport knows about a resent push is the interface `Delivery`.
- HTTP still checks capacity and the node's fence before its 401, because that request has no principal.
- The `# service=` line stays in the service. Every planned transport carries HTTP's bodies, and only SSH would omit it.

## What differs

A monitor's content request is charged three calls instead of one. A `DELETE` with a body is refused after admission instead of before it.
The option that admits objects no longer verifies the token's expiry a second time; the owner bounds that for every push.

## Result

The aim of shorter code was missed: the gateway grew by 125 lines, without tests. The duplicated sequence had about 60 lines, and the types of the interface,
the table and the headers of new files have more. `push_refs` then needed one check, and the queue of racing writers one function.

Server CPU for an operation of `bench session --sessions 200 --rate 500` was 1,221 to 1,249 µs before and 1,215 to 1,257 µs after, in three pairs of clusters that ran at the
same time on the same three cores. Alternating runs at saturation on that busy machine ranged from 613 to 829 µs before and from 657 to 1,185 µs after, which is too wide to compare.
