package simulation

import (
	"bytes"
	"reflect"
	"slices"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// observedState is what clients have been told about a repository. It only grows, so an answer is
// linearizable if it agrees with the current value and includes that at the request's start.
type observedState struct {
	effects                                   []uint64
	isCreated, isDeletionRequested, isDeleted bool
}

type appliedEntry struct {
	data    []byte
	outcome catalog.Outcome
}

// shardHistory records the first application of each entry by any replica.
type shardHistory struct {
	entries []appliedEntry
	// reference has applied entries without any checkpoint or restart.
	reference *catalog.Catalog
	leaders   map[uint64]*process
}

type checker struct {
	shards       [dataShardCount + 1]shardHistory
	repositories map[model.RepoID]*observedState
	// attempts tells, by nonce, whether an attempt was applied or refused.
	attempts map[uint64]bool
}

func newChecker() checker {
	c := checker{repositories: map[model.RepoID]*observedState{}, attempts: map[uint64]bool{}}
	for shard := range c.shards {
		c.shards[shard] = shardHistory{reference: catalog.New(catalog.MemoryStore{}, 0, ignoringObserver{}), leaders: map[uint64]*process{}}
	}
	return c
}

func (c *checker) getObservedState(id model.RepoID) *observedState {
	if c.repositories[id] == nil {
		c.repositories[id] = &observedState{}
	}
	return c.repositories[id]
}

func (c *checker) checkLeader(shard model.ShardID, term uint64, leader *process) {
	if other := c.shards[shard].leaders[term]; other != nil {
		reportViolation("P7: %v and %v both lead shard %d in term %d", other.node, leader.node, shard, term)
	}
	c.shards[shard].leaders[term] = leader
}

// checkEntry requires every replica to apply the same entries with the same outcomes.
func (s *simulation) checkEntry(r *replica, entry core.CommittedEntry, outcome catalog.Outcome) {
	history := &s.checker.shards[r.shard]
	if entry.Index > uint64(len(history.entries)) {
		history.entries = append(history.entries, appliedEntry{entry.Data, s.applyEntry(history.reference, entry)})
		switch command := decodeCommand(entry.Data); {
		case command == nil:
		case command.Commit != nil:
			s.checker.checkAttempt(command.Attempts[0], outcome.Err == nil)
		case command.Resolve == nil:
			s.checker.checkAncestors()
		}
	}
	if first := history.entries[entry.Index-1]; !bytes.Equal(first.data, entry.Data) || !reflect.DeepEqual(first.outcome, outcome) {
		reportViolation("P1: %v applied entry %d of shard %d as %x with outcome %+v; it was committed as %x with outcome %+v",
			r.node, entry.Index, r.shard, entry.Data, outcome, first.data, first.outcome)
	}
}

// checkAttempt requires the log and every answer to agree on whether attempt was applied.
func (c *checker) checkAttempt(attempt model.Attempt, isApplied bool) {
	if wasApplied, isKnown := c.attempts[attempt.Nonce]; isKnown && wasApplied != isApplied {
		reportViolation("P6: attempt %d was both refused and applied", attempt.Nonce)
	}
	c.attempts[attempt.Nonce] = isApplied
}

// checkPush records that effect was acknowledged as the successor of base.
func (c *checker) checkPush(base model.RepoState, effect uint64) {
	if known := c.getObservedState(base.ID); uint64(len(known.effects)) == base.Seq {
		known.effects = append(known.effects, effect)
	} else if other := known.effects[base.Seq]; other != effect {
		reportViolation("P2: effects %d and %d both won on seq %d of %v", other, effect, base.Seq, base.ID)
	}
}

// checkAncestors requires every layer that a readable repository inherits to be pinned.
func (c *checker) checkAncestors() {
	for _, history := range c.shards {
		for repository := range history.reference.ListByID(model.RepoID{}) {
			if catalog.IsReleased(repository) {
				continue
			}
			for _, layer := range repository.State.Lineage.Ancestors {
				holder := c.shards[layer.Repo.Shard()].reference
				if ancestor := holder.GetRepository(layer.Repo); ancestor == nil || !slices.Contains(holder.ListPinnedSeqs(layer.Repo, layer.Seq, 1), layer.Seq) {
					reportViolation("P5: %v inherits seq %d of %v, which is not pinned", repository.State.ID, layer.Seq, layer.Repo)
				}
			}
		}
	}
}

// checkRepository reads a repository of which expected was known when the request started.
// It returns nil if the repository is absent or the replica is damaged.
func (r *replica) checkRepository(id model.RepoID, expected observedState) *model.Repository {
	known := r.checker.getObservedState(id)
	repository, err := r.catalog.GetLiveRepository(id)
	if err != nil {
		if expected.isCreated && !known.isDeletionRequested {
			reportViolation("P3: %v does not find %v, which was created", r.node, id)
		}
		r.acknowledgeDeletion(id)
		return nil
	}
	effects, err := r.readEffects(id, r.catalog.GetLoggedEffects(repository))
	if err != nil {
		return nil
	}
	commonCount := min(len(effects), len(known.effects))
	if expected.isDeleted || len(effects) < len(expected.effects) || !slices.Equal(effects[:commonCount], known.effects[:commonCount]) {
		reportViolation("P3: %v returned the effects %v of %v, of which %+v was known", r.node, effects, id, expected)
	}
	known.effects = append(known.effects, effects[commonCount:]...)
	return repository
}
