# The command line misread numbers

Found by an independent model-run test of the command line. pflag parses integers with base 0, so `backup delete --keep 010` kept 8 backups; every integer flag is now decimal.
The node's sizes had their own parser, which read `1,5GB` as 15 GB; they now share that of the quotas. `token create --ttl 0s` minted a token of 30 days, and is refused.
`repo unlabel --json` printed nothing.

Tests: `TestIntegerFlag_withALeadingZeroIsDecimal`, `TestCommandLine_misreadsNoNumber`.
