package replica

import (
	"sync"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// A sum of GetNodeUsage is computed again after usageRefreshInterval, and forgotten after usageRetention.
const usageRefreshInterval, usageRetention = 2 * time.Second, time.Minute

// nodeUsages has the recent sums of GetNodeUsage.
type nodeUsages struct {
	mutex sync.Mutex
	sums  map[model.TokenID]*nodeUsage
}

type nodeUsage struct {
	totalBytes int64
	// summedAt is zero while the sum is being computed.
	summedAt time.Time
}

// GetNodeUsage returns a recent sum of getUsage over all replicas of this node, or 0 if account has none yet.
// It computes the sum in the background, so the caller may be viewing a catalog.
func (s *Store) GetNodeUsage(account model.TokenID, getUsage func(*catalog.Catalog) int64) int64 {
	usages := &s.nodeUsages
	usages.mutex.Lock()
	defer usages.mutex.Unlock()
	usage := usages.sums[account]
	if usage == nil {
		if usages.sums == nil {
			usages.sums = map[model.TokenID]*nodeUsage{}
		}
		usage = new(nodeUsage)
		usages.sums[account] = usage
	} else if usage.summedAt.IsZero() || time.Since(usage.summedAt) < usageRefreshInterval {
		return usage.totalBytes
	}
	usage.summedAt = time.Time{}
	go s.sumUsage(account, usage, getUsage)
	return usage.totalBytes
}

func (s *Store) sumUsage(account model.TokenID, usage *nodeUsage, getUsage func(*catalog.Catalog) int64) {
	var totalBytes int64
	for _, value := range s.replicas.Range {
		shardBytes, _ := QueryCatalog(value.(*Replica), getUsage) // A stopped replica counts as empty.
		totalBytes += shardBytes
	}
	usages, now := &s.nodeUsages, time.Now()
	usages.mutex.Lock()
	defer usages.mutex.Unlock()
	usage.totalBytes, usage.summedAt = totalBytes, now
	time.AfterFunc(usageRetention, func() {
		usages.mutex.Lock()
		defer usages.mutex.Unlock()
		if usage.summedAt.Equal(now) {
			delete(usages.sums, account)
		}
	})
}
