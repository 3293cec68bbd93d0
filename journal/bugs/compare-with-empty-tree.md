# `compare` and `diff` answered 404 for the empty tree

An independent model-run test confirmed this lead. Git knows the empty tree without storing it, and scripts use it as the base of a first commit. The server
looked it up like any id. `resolveSide` now knows it, on either side.

Test: `TestCompare_knowsTheEmptyTree`.
