# The cost of one catalog record for each Git landing

Each landing by `git push` stores a [record](../design/push-stamps.md#invariant) and its expiry row for 24 to 25 hours.
`bench landing` made 24,821 landings in 15 s on one node. The catalog's table file then had 2.2 MB, which is about 90 bytes for each. The accounting assumes 128.

These figures for a steady 4,000 landings a second are computed, not measured:

| Token | Records | On each replica |
| --- | --- | --- |
| A repository token | At most 8.4 million, reached after 35 minutes. One record then stands for all its landings | Up to 1 GiB for each token |
| A namespace token or the admin token | 360 million, because they have no limit | 32 to 46 GB |

Removing them takes 4,000 of the 5,000 rows a second that a node allows its maintenance. Above that rate, later expiries of the shard would wait behind them.
So a burst is cheap, and a day at that rate is not affordable without a limit for each token.

## Not built

A landing that changes its branch already has an event. If the event also had the source commit, only a landing that changes nothing would need a record.
That changes the format of events.
