package worker

import (
	"cmp"
	"time"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const (
	maxMovedActorCount = 65536
	// After movedActorLifetime the next call tries the shared worker again, since the actor may have shrunk.
	movedActorLifetime = time.Minute
)

// movedActors lists the repositories whose every call, and the histories whose every depth-1 derivation, goes to an exclusive worker.
type movedActors = otter.Cache[model.RepoID, affinity]

func newMovedActors() *movedActors {
	return otter.Must(&otter.Options[model.RepoID, affinity]{
		MaximumSize:      maxMovedActorCount,
		ExpiryCalculator: otter.ExpiryWriting[model.RepoID, affinity](movedActorLifetime),
	})
}

// chooseAffinity sends the calls of a moved actor to its own worker, and lets other exclusive calls
// prefer the worker that has the layers of their family.
func (p *Pool) chooseAffinity(chosen *route) {
	if !chosen.usesActor {
		return
	}
	if moved, found := p.moved.GetIfPresent(cmp.Or(chosen.history, chosen.repo)); found {
		chosen.affinity, chosen.isExclusive = moved, true
	} else if chosen.affinity.key == 0 && !chosen.isDerivation {
		chosen.affinity.key = chosen.key.Family
	}
}

// moveCall redirects a call that a shared worker refused with code, and reports whether code was a refusal.
// The forks of a large repository share its workers, so that each worker loads the inherited layers once.
func (p *Pool) moveCall(chosen *route, code status.Code) bool {
	if chosen.isExclusive || code != status.NeedsExclusive && code != status.ActorTooLarge && code != status.LineageTooLarge {
		return false
	}
	chosen.isExclusive = true
	if chosen.history != (model.RepoID{}) {
		// The clones at other commits of that history are as large, and need the same indexes and deltas.
		chosen.affinity.isMoved = true
		p.moved.Set(chosen.history, chosen.affinity)
	} else if code != status.NeedsExclusive && chosen.affinity.key != 0 {
		if chosen.affinity.isMoved = true; code == status.ActorTooLarge {
			chosen.affinity.key = chosen.key.Repository
		}
		p.moved.Set(chosen.repo, chosen.affinity)
		actorMoves.Inc()
	}
	return true
}
