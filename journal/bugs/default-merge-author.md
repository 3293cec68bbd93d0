# A merge refused its own default author

Found by an independent model-run test of merges. The source's author `Agent <>` was validated like a request field and got 400. Only a supplied author is validated now; the default loses stray delimiters.

Test: `TestMerges/authors`.
