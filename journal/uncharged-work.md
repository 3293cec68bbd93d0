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
