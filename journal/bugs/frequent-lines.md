# A one-line edit counted as a whole file

Found by an independent model-run test of content reads: `compare` gave +6000 -6000 for one label in a column of three values. The histogram algorithm
has no anchor among frequent lines, and the cost of Myers' algorithm was estimated from its single hunk.

A high estimate is now replaced by the steps that Myers' algorithm really takes. `compare` counts with a bit-parallel longest common subsequence, which is exact
for any file, so it need not omit counts. Beyond the step bound a patch is valid but not the shortest.

Cost: [with many edits](quadratic-comparison.md), counting is quadratic between the first and the last change, up to 350 million word operations at 150,000 lines.

Tests: `TestCompareLines_isMinimalAmongFrequentLines`, `TestCountChangedLines_isExactBeyondMaxSteps`, `TestCountChangedLines_equalsMyers`.
