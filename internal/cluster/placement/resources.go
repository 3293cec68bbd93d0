package placement

import (
	"context"
	"sync"
	"time"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

const (
	// resourceSampleTimeout keeps a slow disk or many namespaces from making a node look unreachable.
	resourceSampleTimeout = 100 * time.Millisecond
	// resourceSampleCostFactor is the least time between two samples, relative to the duration of the first.
	resourceSampleCostFactor = 20
	// replicationCheckInterval is the period at which the placement leader collects the status for a metric.
	replicationCheckInterval = 100 * wait.IdlePeriod
)

// resourceSampler takes one sample at a time, in the background.
type resourceSampler struct {
	mutex  sync.Mutex
	latest *Resources
	// finished is nil unless a sample is being taken.
	finished  chan struct{}
	nextStart time.Time
}

// getResources returns a new sample if that is quick, and otherwise the latest one, which may be nil.
func (s *Service) getResources() *Resources {
	sampler := &s.resources
	sampler.mutex.Lock()
	defer sampler.mutex.Unlock()
	if s.SampleResources == nil || sampler.finished != nil || time.Now().Before(sampler.nextStart) {
		return sampler.latest
	}
	finished := make(chan struct{})
	sampler.finished = finished
	go func() {
		defer close(finished)
		start, sample := time.Now(), s.sampleResources()
		sampler.mutex.Lock()
		defer sampler.mutex.Unlock()
		sampler.latest, sampler.finished = sample, nil
		if duration := time.Since(start); duration > resourceSampleTimeout/2 {
			sampler.nextStart = start.Add(min(resourceSampleCostFactor*duration, time.Minute))
		}
	}()
	sampler.mutex.Unlock()
	select {
	case <-finished:
	case <-time.After(resourceSampleTimeout):
	}
	sampler.mutex.Lock()
	return sampler.latest
}

func (s *Service) sampleResources() *Resources {
	sample := s.SampleResources()
	var ledShards []model.ShardID
	for shard, group := range s.iterateGroups {
		if _, err := group.GetLeaderTerm(); err == nil && shard != model.SystemShard {
			ledShards = append(ledShards, shard)
		}
	}
	for _, shard := range ledShards {
		usage := s.GetShardUsage(shard)
		sample.RepositoryCount += usage.Live.RepoCount
		sample.RepositoryBytes += usage.Live.DiskBytes + usage.Restorable.DiskBytes + usage.DeletedAncestors.DiskBytes
	}
	return &sample
}

func (r *Resources) describeCapacity() *api.NodeCapacity {
	if r == nil {
		return nil
	}
	return &api.NodeCapacity{
		DiskFreeBytes: r.DiskFreeBytes, DiskTotalBytes: r.DiskTotalBytes, CPUCount: r.CPUCount, CPUUsed: float64(r.UsedMillicores) / 1000,
		RepositoryCount: r.RepositoryCount, RepositoryBytes: r.RepositoryBytes,
	}
}

// runReplicationChecks sets underReplicatedShardsGauge, which is 0 on every node but the placement leader.
func (s *Service) runReplicationChecks(ctx context.Context) {
	for wait.Sleep(ctx, replicationCheckInterval) {
		shardCount := 0
		if _, _, err := s.getLedGroup(model.SystemShard); err == nil {
			shardCount = s.collectStatus(ctx).UnderReplicatedShards
		}
		underReplicatedShardsGauge.Set(float64(shardCount))
	}
}
