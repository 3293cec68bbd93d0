# A `land` commit from before cluster version 4 can get 504 on repetition

- **Found by** an independent model-run test of upgrades.
- **Symptom:** 5c1499f answers a keyed `land` commit, the cluster is upgraded, and the repository is deleted. A repetition gets 504, which names the landed commit.
- **Cause:** The [record](commit-records.md) has no description of the commit, so the gateway must read it. Before cluster version 4, this release stores the description in a second record, which a fault can prevent.
- **Open:** The tree and times were stored only in the removed commit, so nothing can supply them. Such records expire after 24 hours.
- **Rejected:** Writing the description into the first record before version 4 would change a stored form during a rolling upgrade, and cannot repair the records of 5c1499f. A 201 without tree and times would differ from the first answer.
- **Test:** `TestCreateCommit_replaysALandingWhoseDescriptionWasNotRecorded` is expected to fail.
