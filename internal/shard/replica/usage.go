package replica

import (
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// usageSample is the usage of a shard at one applied index.
type usageSample struct {
	appliedIndex uint64
	usage        model.Usage
}

// GetUsage returns the usage of all namespaces in this node's replica of shard, or zero without a replica.
// It reads one row for each namespace, unless no entry was applied since the last call.
func (s *Store) GetUsage(shard model.ShardID) model.Usage {
	r, err := s.getReplica(shard)
	if err != nil {
		return model.Usage{}
	}
	usage, _ := QueryCatalog(r, func(c *catalog.Catalog) model.Usage {
		sample := r.usageSample.Load()
		if sample == nil || sample.appliedIndex != c.GetAppliedIndex() {
			sample = &usageSample{appliedIndex: c.GetAppliedIndex(), usage: c.SumCountedUsage()}
			r.usageSample.Store(sample)
		}
		return sample.usage
	})
	return usage
}
