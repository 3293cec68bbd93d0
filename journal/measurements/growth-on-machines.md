# Growing a default cluster from three machines

**Question.** A cluster is created with default settings on three one-core machines, which then hold all 8,192 shards. Many machines start at once and join.
Do the three keep serving while they send everything, how long does that take, and do the owners end within 20% of even? Processes on one machine share
its idle cores and have no network, so they cannot show a sender that has one core and a slow link.
