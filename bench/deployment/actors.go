package deployment

import (
	"sync"
	"sync/atomic"
)

// CountActors returns the number of actors in the memory of all workers and the number of
// activations since the nodes started. A node that cannot be read counts as 0.
func (d *Deployment) CountActors() (activeCount, activationCount int64) {
	var active, activations atomic.Int64
	var scrapes sync.WaitGroup
	for _, node := range d.Nodes {
		scrapes.Go(func() { active.Add(int64(d.SumMetrics(node, "gitfleet_active_actors"))) })
		scrapes.Go(func() { activations.Add(int64(d.SumMetrics(node, "gitfleet_actor_activations_total"))) })
	}
	scrapes.Wait()
	return active.Load(), activations.Load()
}
