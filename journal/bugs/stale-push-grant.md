# A stale entry of push_repos blocked reads and a namespace's feed

**Found by** an independent model-run test of tokens.

**How it showed.** A token had `read_namespaces: [shared]` and `push_repos: [shared/cache]`. After that repository was deleted and created again, reading it got 403, and a large push to it ended the namespace's feed on every connection.

**Cause.** `Claims.NewTarget` bound every request to the repository of the push grant.

**Invariant.** A request is bound to the repository of a grant only if it needs that grant.

**Fix.** `Claims.NewTargetFor` takes the permission. Reads, forks, merge sources, feeds and the `read_repos` of a minted token use it. An LFS batch is authorized as a read, so one for uploads binds itself again.

**Test.** `product.TestReadNamespaces_coverARepositoryThatReplacedOneOfPushRepos`, which also checks that every way to write is still refused.

**Cost.** None.
