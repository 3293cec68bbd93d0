package catalog

import "gitfleet/internal/model"

// claimBucketCount is the number of groups of repositories that each share a claim index.
const claimBucketCount = 32

// claimIndexes has the log index of the last PinClaim on a repository of each bucket, and then that of the last one on
// the unknown ancestor. It is not stored: 0 stands for any index up to loadedAt.
type claimIndexes struct {
	loadedAt uint64
	byBucket [claimBucketCount + 1]uint64
}

func findClaimBucket(id model.RepoID) int {
	if IsUnknownAncestorID(id) {
		return claimBucketCount
	}
	return int(id[len(id)-1]) % claimBucketCount
}

func (c *Catalog) recordClaim(id model.RepoID) { c.claims.byBucket[findClaimBucket(id)] = c.applied }

// GetClaimIndex returns a log index after which no fork has claimed a pin on id, even if that pin or the record of id
// is gone by now. So two equal results, also of different replicas, prove that there was no claim between them.
func (c *Catalog) GetClaimIndex(id model.RepoID) uint64 {
	return max(c.claims.loadedAt, c.claims.byBucket[findClaimBucket(id)])
}
