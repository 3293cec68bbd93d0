# Finding guards that no test needs

## Problem

Each round of [planted bugs](planted-bugs.md) found new gaps, and a test for each survivor did not raise the next score.

## Method

A throwaway program rewrote a copy of the packages that replicate, store and route writes, and of the gateway's write handlers.
It wrapped each condition, each operand of `&&` and `||`, and most calls and field assignments, so that an environment variable
disables one of them. The packages are compiled once instead of once for each mutant. A first run recorded the tests in which each
mutant would change a value. Each mutant then ran only those tests, fastest first, for at most 1.5 to 3 s. No end-to-end test ran.

| Of 4,500 mutants, before the new tests | Count |
| --- | --- |
| A test failed or timed out | 2,067 |
| No package test triggers the guard or runs the statement | 1,241 |
| Every test that triggers it passed | 429 |
| Undecided within the time limit | 763 |

The machine was very busy, so some timeouts are false catches. Most survivors pass on an error, or affect only speed, space or metrics.

## Results

Survivors that looked able to break a promise received direct tests, unless an end-to-end test plainly covers them. The largest gaps were these:

- No package test failed a step of the release of an ancestor's pin, or of the restoration of pins and revocations.
- The gateway's REST writes and the permission table ran almost only in end-to-end tests, which fail no chosen call.
- The rewrite of the membership in a forced recovery had no test of an empty or equal survivor.
- No test damaged a segment header, or failed the write of a batch as opposed to its sync.

The new tests found no bug in the product. `test/rules/testdata/failed_steps.txt` has changes that they catch. The mutants were not
run again afterwards. The code that runs in workers, the chunk cache and the transport were not mutated.
