package catalog

import (
	"iter"
	"slices"

	"gitfleet/internal/model"
)

// A forced recovery drops a suffix of the log, and with it pins and revocations that other shards
// rely on. A dropped pin names the version that its parent has at the recovery, or a later one that
// is lost too. So until the forks have claimed their pins again, a repository's first change leaves
// a recovery pin on that version. See journal/design/forced-recovery.md.

// GetPinRebuild returns the progress of the last forced recovery. Without one the phase is Recovered.
func (c *Catalog) GetPinRebuild() PinRebuild { return c.recovery }

func (c *Catalog) loadRecovery() PinRebuild {
	if stored := getRow[PinRebuild](&c.overlay, recoveryKey); stored != nil {
		return *stored
	}
	return PinRebuild{Phase: Recovered}
}

func (c *Catalog) advancePinRebuild(next *PinRebuild) {
	if next.Epoch > c.recovery.Epoch {
		c.recordFeedEpochEnd()
	}
	if next.Epoch > c.recovery.Epoch || next.Epoch == c.recovery.Epoch && next.Phase > c.recovery.Phase {
		c.recovery = *next
		c.putRow(recoveryKey, next)
	}
}

// pinRecoveredVersion precedes every change of repository that can drop a version.
func (c *Catalog) pinRecoveredVersion(repository *model.Repository) {
	state := &repository.State
	if !c.recovery.MayLackPins() || state.Epochs.FindEpoch(state.Seq) == c.recovery.Epoch {
		return
	}
	if key := (PinKey{Parent: state.ID, Fork: newHolder(RecoveryReference, uint64(c.recovery.Epoch))}); c.getFirstPin(key) == nil {
		c.addReference(repository, key.Fork, newPin(repository))
	}
}

// recordEpoch follows each increment of state.Seq.
func (c *Catalog) recordEpoch(state *model.RepoState) {
	if state.Epochs.FindEpoch(state.Seq) != c.recovery.Epoch {
		state.Epochs = append(slices.Clip(state.Epochs), model.EpochStart{Epoch: c.recovery.Epoch, Seq: state.Seq})
	}
}

// CanRebuildPin reports whether the parent of claim still exists, and has no pin of the fork, or one that
// lacks the claimed version although that is retained.
func (c *Catalog) CanRebuildPin(claim PinClaim) bool {
	if first := c.getFirstPin(claim.Key); first != nil {
		return claim.Seq > 0 && !first.holdsSeq(claim.Seq) && c.RetainsVersion(claim.Key.Parent, claim.Seq)
	}
	return !IsReleased(c.GetRepository(claim.Key.Parent))
}

// rebuildPins pins a lost version as seq 0, because a fork that has flattened it needs only the parent's pins.
func (c *Catalog) rebuildPins(claims []PinClaim) {
	for _, claim := range claims {
		if !c.CanRebuildPin(claim) || !c.claimsSeveralVersions() && c.getFirstPin(claim.Key) != nil {
			continue
		}
		pin := &Pin{IsDirect: claim.IsDirect}
		if c.RetainsVersion(claim.Key.Parent, claim.Seq) {
			pin.Seq = claim.Seq
		}
		c.addReference(new(*c.GetRepository(claim.Key.Parent)), claim.Key.Fork, pin)
		c.recordClaim(claim.Key.Parent)
	}
}

func (c *Catalog) recordPinnedAncestors(claims []PinClaim) {
	for _, claim := range claims {
		if current := c.GetRepository(claim.Key.Fork); current != nil && !slices.Contains(current.PinnedAncestors, claim.Key.Parent) {
			fork := *current
			fork.PinnedAncestors = append(slices.Clip(fork.PinnedAncestors), claim.Key.Parent)
			c.putRepository(&fork)
			if IsUnknownAncestorID(claim.Key.Parent) {
				c.recordClaim(claim.Key.Parent)
			}
		}
	}
}

// listInheritedClaims yields, with repetitions, a claim of fork for each layer that it inherits,
// or that it inherited when one of its own forks was made.
func (c *Catalog) listInheritedClaims(fork *model.Repository) iter.Seq[PinClaim] {
	id := fork.State.ID
	return func(yield func(PinClaim) bool) {
		yieldLineage := func(lineage *model.Lineage) bool {
			return !slices.ContainsFunc(lineage.ListLayerIDs(), func(layerID model.LayerID) bool {
				return layerID.Repo != id && !yield(PinClaim{Key: PinKey{Parent: layerID.Repo, Fork: id}, Seq: layerID.Seq})
			})
		}
		if !yieldLineage(&fork.State.Lineage) || fork.PinCount == 0 {
			return
		}
		for _, pin := range scanRows[Pin](&c.overlay, makeRepoKey(pinTable, id), "") {
			if !yieldLineage(&pin.Lineage) {
				return
			}
		}
	}
}

// ListParentClaims returns the claims of fork on its parent, of which there is at least one.
func (c *Catalog) ListParentClaims(fork *model.Repository) (claims []PinClaim) {
	for claim := range c.listInheritedClaims(fork) {
		if claim.Key.Parent == fork.ParentID && !slices.Contains(claims, claim) {
			claims = append(claims, claim)
		}
	}
	if claims == nil {
		return []PinClaim{{Key: PinKey{Parent: fork.ParentID, Fork: fork.State.ID}}}
	}
	return claims
}

// ListAncestorClaims returns the claims of fork on the ancestors before its parent.
func (c *Catalog) ListAncestorClaims(fork *model.Repository) (claims []PinClaim) {
	for claim := range c.listInheritedClaims(fork) {
		if claim.Key.Parent != fork.ParentID && !slices.Contains(claims, claim) {
			claims = append(claims, claim)
		}
	}
	return claims
}

// PinsAncestors reports whether the record of id still keeps its own ancestors pinned. That of a
// fork whose FinishFork was dropped does not know which versions those are.
func (c *Catalog) PinsAncestors(id model.RepoID) bool {
	repository := c.GetRepository(id)
	return !IsReleased(repository) && (repository.ParentID.IsZero() || len(repository.State.Lineage.Ancestors) > 0)
}

// ListNamespaceRevocations returns, in order, up to limit revoked namespace tokens that sort after the given one.
func (c *Catalog) ListNamespaceRevocations(after model.TokenID, limit int) (tokens []model.TokenID) {
	for suffix := range scanRows[numberRow](&c.overlay, revocationTable, string(after[:])+"\x00") {
		token := model.TokenID([]byte(suffix))
		if token.Shard() != model.SystemShard || len(tokens) == limit {
			break
		}
		tokens = append(tokens, token)
	}
	return tokens
}
