# A read grant outlived its repository through a fork

An independent model-run test of the REST API let an agent fork its repository and repeat its `read_repos`. After the agent's
repository was purged, the fork's token still read the granted repository, because only that token's own repository was checked.

The check now follows `CreatedBy` and the parent of each fork for as long as a repository token passed the grant on. That needs no new
token format and covers existing tokens. Forbidding the transfer would have broken agents that fork a repository with submodules.

Test: `TestReadRepos_endWithTheRepositoryOfEachTokenThatPassedThemOn`. Cost: one more catalog read for each such fork in the chain,
on each read through the grant.
