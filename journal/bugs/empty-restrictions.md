# An empty field lifted a restriction

An independent model-run test of the clients ran `repo fork --commit "$BASE"` with an unset variable. The fork had the whole
history, including the solution of its task. The request types have plain strings, so an empty value and an absent one were the same.

The same mistake gave a `write` token for an empty `access`, dropped the comparison of `expected_tip` and of a landing's
`expected_parent`, sent a change to the default branch, and replaced an empty `--token` by the admin token of `cluster.json`.

The gateway now looks at the raw values after decoding, and the command line at the flags that were given. Pointers in the request
types would have broken Go programs. A Go program therefore still cannot send an empty `Commit`; the refusal of `keep_tags` without
a restriction catches part of those calls. `null` in numbers and Booleans still means the default, which the response shows.

Test: `TestEmptyRestriction_isRefusedInsteadOfIgnored`. Cost: each request body is scanned once more.
