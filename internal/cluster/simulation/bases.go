package simulation

import (
	"maps"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// keepBase leaves the databases of a destroyed replica on the disk if the planner may return its shard.
// A base may also hold another history, as after a forced recovery.
func (r *replica) keepBase() {
	delete(r.node.disk.bases, r.shard)
	if r.node.placement.Shards[r.shard].Former != r.node.id {
		return
	}
	base := maps.Clone(r.node.disk.checkpoints[r.shard].databases)
	if r.drawFault(0.2) {
		for id, effects := range base {
			base[id] = slices.Repeat([]uint64{1}, len(effects))
		}
	}
	r.node.disk.bases[r.shard] = base
}

// reuseBase returns fetched with each database of the base that ends with the effect which the fetched catalog names.
func (r *replica) reuseBase(fetched checkpoint) checkpoint {
	base := r.node.disk.bases[r.shard]
	delete(r.node.disk.bases, r.shard)
	fetched.databases = maps.Clone(fetched.databases)
	for repository := range catalog.New(fetched.rows, fetched.position.Index, ignoringObserver{}).ListByID(model.RepoID{}) {
		state, effects := &repository.State, base[repository.State.ID]
		if len(effects) == 0 || catalog.IsReleased(repository) || uint64(len(effects)) != state.Seq {
			continue
		}
		if effects[len(effects)-1] == state.EffectID || r.Bug == TrustBaseOfEqualLength {
			r.counters["reuse_base"]++
			if !slices.Equal(effects, fetched.databases[state.ID]) {
				reportViolation("P8: %v keeps a base of %v with the effects %v, expected %v", r.node, state.ID, effects, fetched.databases[state.ID])
			}
			fetched.databases[state.ID] = effects
		}
	}
	return fetched
}
