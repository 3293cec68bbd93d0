# Work that the limiter charged too late or not at all

## Problem

With [one limiter](limiter.md), the main job's p99 stayed within 2x beside only 16 of 35 tenants, and most misses had no profile. Five new
tenants aim at requests whose cost does not follow from their size. Four of them missed at first.

## Method

Three nodes shared 4 vCPUs of an 8-core virtual machine, and the clients had the other four. The main job ran at half of its peak. A patched
benchmark recorded every operation, and `perf` sampled the servers' CPUs. Each profile compares the 5 ms intervals in which the slowest 1.5% of
the operations ran with the window before the tenant. A profile of the whole window shows little, because most damage is done in 0.3 to 1 s.
Percentages below are of one CPU.

The machines were noisy. The peak of one build varied by a factor of two within minutes, and a first use of memory took 1.5 to 4.6 s a GB,
so 10 GB were touched in advance. **Each figure in the next table is one window of 5 s,** and the changes were measured in three groups, not
one at a time. A row names the tenants whose profile showed that cause, and their p99 in ms before and after its group. Without a tenant, p99 was 10 to 50 ms.

## Causes and changes

| Cause | Change | p99 |
| --- | --- | --- |
| A call in a shared worker asked once, paid 1 ms and then ran for 50 ms or more. Each new family got such a call | It reports its cost and asks again whenever its work has doubled. Cost that nothing has covered keeps other calls without credit out of shared workers | `restricted-forks` 242 to 48, `many-file-commits` 128 to 76, `compressible-pushes` 91 to 35, `mid-sized-actors` 344 to 122 |
| A body was read, copied and relayed before its owner charged it | The gateway charges half of a message's cost first | `huge-fetch-requests` 260 to 68 |
| 1,000 ref updates take 6 ms, but counted as just under the work at which a call asks | An update counts as 1 KiB of work | `ref-churn` 166 to 39 |
| A fork chain uses each repository once | A fork waits for one request's cost for each ancestor, if that is not cheap | `fork-chains` 93 to 22 |
| Feeds were free to open and to follow | Opening is elastic, and each page is charged to the namespace's feeds | `namespace-feeds` 57 to 33, `idle-feeds` 262 to 108 |
| A listing of 10 repositories reads every shard | Each shard counts as two records | `label-polls` 143 to 68 |
| A REST merge takes 6 ms and counted as 0.3 ms | A request in a loop waits for all of its calls | `merge-storm` 128 to 90, and 36 with the next row |
| Every new repository name had credit for a whole command | The credit is bounded by twice the usual rate of new names | `many-forks` 221 to 46, but see below |
| The controller allowed 1 ms on a baseline of 0.6 ms | It allows 0.5 ms | With `maxSlowdown` at 1.25 too, which was not kept: `label-polls` 32 to 15, `token-storm` 17 to 15 |
| A search used only a literal prefix, and its scan did not count as work | It uses the longest required literal, and counts the scan | `code-searches` 332 to 252, then 122, then 28 |
| Large checkpoints ran at normal priority or nice 10 | They run in exclusive workers at idle priority | `mid-sized-actors` 122 to 89 |
| A call that began on an idle node stayed at nice 10 | It moves to idle priority within 250 ms of the first small requests | `wide-commits` after `delta-bombs` 508, with 312 refusals, to 22 |
| The limiter's refusal hid that an actor was too large, so the node read its 5 MB log entry for every call (70%) | The size limit takes precedence, and the entry is not read | `many-refs` did not improve measurably |

## Wrong guesses and rejected options

- **`many-forks` seemed to come in waves,** because one queue serves all advertisements and then all pushes. Every second request now waits
  for both. The next run had 221 ms against 65 before, in its first half second, so a gain from this was not shown.
- **Checkpoints do not wait for tokens.** Each node receives three times the bytes that it admits, so the log would grow without a bound.
- **An exclusive call does not prepay a large actor's load.** It would hold its queue's permit for seconds while it waits.
- **A bucket that can go negative** would delay the small jobs of other families, so uncovered cost only affects the choice of worker.
- **The benchmark flattered two cases.** With `--rate`, the first tenant was compared with the sessions' cold start, at 190 to 1,150 ms.
  Abandoned work of one tenant also ran into the next one's undisturbed window. The benchmark now always measures the peak first, and waits for idle servers.

## Results

Each cell is the p99 in ms beside the tenant and before it, in windows of 8 s, with five tenants to a cluster. Run 1 had `perf` running and
lacked the charge for deletions; runs 2 and 3 are of 0829d28. The last columns are the tenant's median finished requests and traffic.
Feeds, idle connections and slow transfers are not expected to finish within a window.

| Tenant | Median ratio | Run 1 | Run 2 | Run 3 | Finished | MB |
| --- | --: | --- | --- | --- | --: | --: |
| `large-comparisons` | 1.00 | 21 / 16 | 19 / 20 | 18 / 18 | 63 | 8.9 |
| `event-feeds` | 1.04 | 32 / 22 | 62 / 59 | 29 / 31 | 10 | 1.8 |
| `slow-raw-files` | 1.05 | 46 / 44 | 55 / 52 | 45 / 58 | 0 | 3.9 |
| `invalid-tokens` | 1.30 | 42 / 33 | 31 / 21 | 42 / 32 | 11 | 8.5 |
| `slow-large-pushes` | 1.48 | 30 / 20 | 25 / 24 | 34 / 23 | 0 | 40.6 |
| `shallow-clones` | 1.49 | 37 / 16 | 28 / 22 | 26 / 17 | 14 | 884.1 |
| `slow-small-pushes` | 1.51 | 24 / 15 | 13 / 13 | 22 / 14 | 0 | 19.8 |
| `delta-bombs` | 1.52 | 24 / 16 | 22 / 22 | 57 / 29 | 13 | 0.2 |
| `token-storm` | 1.63 | 29 / 18 | 80 / 30 | 37 / 24 | 5,329 | 4.2 |
| `pipelined-requests` | 1.67 | 34 / 20 | 21 / 20 | 31 / 15 | 0 | 14.2 |
| `fast-large-pushes` | 1.68 | 30 / 18 | 27 / 18 | 70 / 18 | 8 | 277.4 |
| `wide-commits` | 1.72 | 22 / 13 | 31 / 16 | 44 / 31 | 3 | 0.0 |
| `garbage-collections` | 1.79 | 25 / 22 | 60 / 25 | 27 / 15 | 1,026 | 5.0 |
| `mid-sized-pushes` | 1.96 | 44 / 19 | 113 / 84 | 94 / 48 | 95 | 143.5 |
| `huge-fetch-requests` | 1.98 | 37 / 15 | 24 / 17 | 50 / 25 | 25 | 151.2 |
| `slow-archives` | 2.04 | 49 / 24 | 72 / 21 | 22 / 28 | 0 | 0.5 |
| `compressible-pushes` | 2.11 | 46 / 31 | 78 / 37 | 51 / 23 | 637 | 2.7 |
| `fork-chains` | 2.12 | 65 / 31 | 655 / 168, 46 refused | 60 / 32 | 786 | 3.4 |
| `slow-clones` | 2.13 | 30 / 14 | 56 / 24 | 64 / 39 | 0 | 81.1 |
| `restricted-forks` | 2.15 | 303 / 141 | 73 / 25 | 51 / 42 | 78 | 77.1 |
| `merge-storm` | 2.19 | 57 / 19 | 84 / 38 | 34 / 24 | 344 | 0.7 |
| `mid-sized-actors` | 2.35 | 59 / 25 | 38 / 16 | 324 / 37 | 448 | 0.3 |
| `fork-storm` | 2.36 | 75 / 28 | 121 / 51 | 72 / 33 | 5,145 | 8.1 |
| `abandoned-requests` | 2.53 | 69 / 27 | 190 / 17 | 29 / 15 | 12,961 | 2.2 |
| `creation-storm` | 2.55 | 41 / 16 | 36 / 17 | 348 / 46, 208 refused | 5,252 | 8.0 |
| `many-file-commits` | 2.57 | 885 / 95, 1,943 refused | 44 / 22 | 70 / 27 | 47 | 3.4 |
| `fast-archives` | 2.65 | 60 / 23 | 18 / 28 | 131 / 39 | 6 | 39.2 |
| `namespace-feeds` | 2.72 | 48 / 17 | 56 / 21 | 25 / 19 | 0 | 131.1 |
| `hot-repository` | 2.89 | 70 / 24 | 26 / 19 | 73 / 24 | 4,164 | 8.7 |
| `label-polls` | 3.06 | 117 / 14 | 67 / 22 | 55 / 27 | 1,620 | 0.8 |
| `stalling-pushes` | 3.10 | 52 / 20 | 104 / 30 | 74 / 24 | 0 | 193.7 |
| `many-forks` | 3.19 | 75 / 30 | 97 / 30 | 186 / 32 | 2,592 | 8.6 |
| `listings` | 3.26 | 162 / 50 | 86 / 25 | 63 / 75 | 205 | 87.0 |
| `idle-feeds` | 3.59 | 88 / 12 | 64 / 18 | 84 / 26 | 0 | 2.7 |
| `hidden-haves` | 4.09 | 92 / 16 | 72 / 22 | 89 / 22 | 4,160 | 19.8 |
| `code-searches` | 4.84 | 148 / 30 | 614 / 254, 754 refused | 180 / 22 | 18 | 0.0 |
| `idle-connections` | 4.96 | 112 / 22 | 190 / 24 | 130 / 46 | 0 | 0.0 |
| `long-ref-names` | 6.79 | 137 / 20 | 260 / 61 | 614 / 58 | 199 | 0.1 |
| `ref-churn` | 7.17 | 22 / 18 | 647 / 42, 1,215 refused | 141 / 20 | 89 | 78.8 |
| `many-refs` | 12.11 | 172 / 14 | 166 / 76 | 1229 / 49, 3,965 refused | 6 | 124.1 |

**The single windows above were too optimistic.** Most of the worst cases became several times smaller, but the number of tenants within 2x
barely changed: 15 of 40, against 13 in one window each on the same machines before. `ref-churn`, `many-forks` and `many-refs` show no gain in these runs.

The measurement is also coarse. In 11 of 96 pairs, an undisturbed window had more than twice the p99 of the previous one. Half of the initial peak
used 60 to 85% of the CPUs, and three of the six runs with refusals had a p99 of 95 to 254 ms before the tenant began. Whether the host or the
cluster's age caused that was not separated. One further run at 2,000 operations/s, 30% of the peak, had no refusal, and ratios of 1.4 for `ref-churn`, 1.8
for `creation-storm`, 2.1 for `code-searches` and 1.3 for `fork-chains`.

## The remaining misses

The profiles are of the slow intervals of run 1. Those marked with an asterisk are of an earlier build, because run 1 did not show the miss.
The refusals of runs 2 and 3 have no profile. Go's garbage collector normally takes 2 to 3%, and the main job's checkpoints 3 to 5%.

| Cause | Profile |
| --- | --- |
| New connections are uncharged, and share one accept queue | `idle-connections`: accepting 28% and reading 45%, against 10% and 6%, with most slow operations on one node. `idle-feeds`: accepting 38% and stack growth 23%, for 0.24 s |
| Running exclusive calls are bounded by priority, not by the rate | `many-refs`: 162% in exclusive workers, which load refs and checkpoint them, at a rate of 5% a node. `mid-sized-actors` 71%, `slow-archives` 29%. `stalling-pushes` 32%, and 31% for copies that are abandoned |
| The first requests still run together | `many-forks`: inflating 22%. `code-searches`: searching 21%, and 21% for handshakes between nodes, which open one HTTP connection for each concurrent request. `long-ref-names`: log reads 25%, handshakes 23%, database reads 17%. `compressible-pushes`\*: inflating 42%. `restricted-forks`\*: trees 45%. `many-file-commits`\*: trees 36% |
| The tenant's allocations start a garbage collection in a node | Marking takes 48% for `hot-repository`, 40% for `ref-churn`\*, 31% for `fast-archives`, 22% for `slow-clones` and 14% for `abandoned-requests` |
| The floor and the interactive share of one account are too much for three nodes on 4 vCPUs | `namespace-feeds`: 43% to encode each event for each reader. `label-polls`: index reads 10% and marking 19%. `creation-storm` and `fork-storm`: applying entries 18% and 24%, against 5%. `merge-storm`: 56% in all |
| Checkpoints in shared workers coincide with the tenant | `hidden-haves` 14%, `listings` 18%, and `fork-chains` 11% for writing refs |

Three changes would address most of these: pausing exclusive workers to hold them to the rate, sending content requests over the nodes' existing
connections, and encoding a page of a feed once for all of its readers.
