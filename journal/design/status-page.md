# A status page that shows nothing false

## Problem

The page ranked the wrong repository first, drew a dead node as live, showed one repository's data under another's name, and called a
cluster without leaders balanced. Each poll of its traffic chart made the serving node call every other node.

## Hot repositories

| Option | Verdict |
| --- | --- |
| Count at the gateways, where one request is obviously one count | Not built. With 1,000 nodes each sees a thousandth of a repository's requests, so merged lists of their top entries would be noise |
| Keep the owner's sample of 512 requests | Removed. At 3,000 requests/s, a name that is drawn twice by chance is shown with at least 6 requests/s |
| **Exact counts at the owner for each 5 s** | Chosen. It is less code, and its memory is bounded by the requests of two periods |

One request can make several calls to the owner, so the gateway marks all but one as auxiliary. The page sends a header that does the same
for its own requests. Only the admin token may use it, or a busy client could hide. A call that the router repeats can still count twice.

## Traffic of 1,000 nodes

The counters now travel up the [broadcast tree](broadcasts.md), in the message that carried the hot repositories. Summing them on the way
would keep the response small, but a sum of cumulative counters falls when a node restarts, and the endpoint promises counters for each node.

On one busy machine with 64 idle nodes on three cores, five calls took 9 to 19 ms, returned 41 kB each, and left the serving node's 42
connections unchanged. That extrapolates to 640 kB for 1,000 nodes, and more with large counters, so the page then polls every 10 s.
**No cluster of 1,000 nodes was run.** One test bounds the tree's depth at that size, and another renders generated responses in Chromium.

A node that hangs makes its ancestors miss the deadline of 2 s, so their subtrees are missing until the map lists it as down. The page
says how many nodes its figures cover.

## What the page does when it does not know

Dimming the old figures was the first design. But "3 / 3 reachable" is false in grey too, so a failed or late poll now removes them.
A repository's data stays, grey and with its time, because an empty list of refs would read as data loss.

The first version showed an interpolated p99 as a headline. In an outage it said 14,900 ms for requests that all took 10 s, because
the bucket spans 5 to 15 s. The headline is now the bucket.

With three of five nodes paused under load, the page said "Partly unknown" after 2 s, "Shards unavailable" after 6 s, and showed errors
after 12 s, when the first held requests had failed.

## Redrawing

Skipping a redraw while something is focused or selected would show old data. The page instead compares the new elements with the
existing ones, identifies rows by their first cell, and moves the siblings of a focused row instead of the row. That takes about 40 lines,
which is less than adding a framework and a build step.

## The behavior in release 0.5

### Overview

The page polls every 2 s. Above 200 nodes it polls less often: every 10 s at 1,000 nodes. Charts cover up to five minutes since the
page was opened. Use the metrics for history and alerts.

| Figure | Meaning |
|---|---|
| Requests | Git and REST requests, counted when they finish. Feeds, cluster operations, Git's first 401 and the page's own requests are left out |
| "On 4 of 5 nodes" | The nodes that the traffic figures cover. A node is missing if it is down, has just restarted, runs an older release, or reports through a node that has just hung |
| Errors | Requests that got 429 or 5xx, or whose response a node aborted. A rejected push is not an error |
| p99 latency | The histogram bucket that contains the percentile. The chart interpolates within it |
| Hot repositories | The ten repositories whose owners served the most requests in their last complete period of 5 s. Each fork has its own count |
| Shards | The data shards and shard 0, which holds the placement. Up to 100 unhealthy ones are listed |

| State of a replica | Meaning |
|---|---|
| `current` | The shard's leader confirms that it has the log and the packs |
| `behind` | Its node answers, but it is catching up |
| `reachable` | Its node answers, but there is no leader to compare it with |
| `unreachable` | Its node did not answer |

If a poll fails or takes more than 5 s, the page shows the cluster's state as unknown. It names the node that it cannot reach and
links to other nodes, on which you sign in again.
