package fork

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// A fork pins only its parent, whose record pins the next ancestor. Once a fork reads no layer of its
// deleted parent, it pins the layers that it does read and releases that chain. See journal/design/garbage-collection.md.

// releaseCopyCount replicas store a new lineage before the layers of the old one are released,
// so that a forced recovery from one of them does not return to the old one.
const releaseCopyCount = 3

type AncestorStates map[model.RepoID]*ancestorState

func (l Leader) DescribeAncestor(ctx context.Context, call *PinCall) (*ancestorState, error) {
	state := &ancestorState{Phase: model.Deleted}
	return state, l.viewRecoveredCatalog(ctx, func(c *catalog.Catalog) {
		if ancestor := c.GetRepository(call.Key.Parent); ancestor != nil {
			state.Phase, state.Seq, state.CreatedAt, state.PinnedRepos = ancestor.Phase, ancestor.State.Seq, getForkTime(ancestor), ListPinnedRepos(ancestor)
		}
		state.PinnedSeqs = c.ListSeqsOfPin(call.Key)
		if state.Phase == model.Deleted {
			state.Forks = c.ListPinningForks(call.Key.Parent, catalog.MaxReviewedForks+1)
		}
	})
}

// getForkTime returns the time at which repository inherited its layers, or 0 if a restore has started their retention again.
func getForkTime(repository *model.Repository) int64 {
	if repository.Origin != nil {
		return 0
	}
	return repository.CreatedAt
}

// ListPinnedRepos returns the repositories on which fork may have a pin.
func ListPinnedRepos(fork *model.Repository) []model.RepoID {
	if fork.ParentID.IsZero() {
		return fork.PinnedAncestors
	}
	return append([]model.RepoID{fork.ParentID}, fork.PinnedAncestors...)
}

// viewRecoveredCatalog is ViewConfirmedCatalog for a caller that relies on the list of pins.
func (l Leader) viewRecoveredCatalog(ctx context.Context, read func(*catalog.Catalog)) error {
	return l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		if c.GetPinRebuild().MayLackPins() {
			return status.Errorf(status.Unavailable, "shard %d is restoring its pins after a forced recovery", l.ShardID)
		}
		read(c)
		return nil
	})
}

func (l Leader) requestReview(_ context.Context, call *CheckForkCall) (*actorapi.Empty, error) {
	_, err := l.Propose(&catalog.Command{ReviewLineage: &call.Fork})
	return nil, err
}

// DescribeAncestors asks for the state of the parent of fork, of what else it pins, and of its layers' repositories.
func (l Leader) DescribeAncestors(ctx context.Context, fork *model.Repository) (AncestorStates, error) {
	if fork.ParentID.IsZero() {
		return nil, nil
	}
	isAncestor := map[model.RepoID]bool{}
	for _, id := range ListPinnedRepos(fork) {
		isAncestor[id] = true
	}
	for _, layerID := range fork.State.Lineage.Ancestors {
		isAncestor[layerID.Repo] = true
	}
	states := AncestorStates{}
	var mutex sync.Mutex
	var calls errgroup.Group
	for id := range isAncestor {
		calls.Go(func() error {
			state, err := router.Call(ctx, l.Router, DescribeAncestorMethod, &PinCall{Key: catalog.PinKey{Parent: id, Fork: fork.State.ID}})
			if err != nil {
				state = &ancestorState{Phase: model.Live}
			}
			mutex.Lock()
			defer mutex.Unlock()
			states[id] = state
			return err
		})
	}
	return states, calls.Wait()
}

// HasDeletedAncestor also counts one that is in its restore window.
func (s AncestorStates) HasDeletedAncestor() bool {
	for _, state := range s {
		if state.Phase != model.Live {
			return true
		}
	}
	return false
}

// CountExpiredLayers returns the number of oldest layers that fork or one of its ancestors had inherited by expiryTime.
// A chain whose repositories are all younger than the retention has no expired garbage mark, and relies on this.
func (s AncestorStates) CountExpiredLayers(fork *model.Repository, expiryTime int64) int {
	isExpired := func(forkTime int64) bool { return forkTime != 0 && forkTime <= expiryTime }
	layers := fork.State.Lineage.Ancestors
	if isExpired(getForkTime(fork)) {
		return len(layers)
	}
	for index, layerID := range slices.Backward(layers) {
		if state := s[layerID.Repo]; fork.Origin == nil && state != nil && isExpired(state.CreatedAt) {
			return index
		}
	}
	return 0
}

// CountDependents returns actorapi.CollectionRequest.DependentCounts for fork.
func (s AncestorStates) CountDependents(fork *model.Repository) (counts []int) {
	isCounted, count := map[model.RepoID]bool{fork.State.ID: true}, 1
	addForks := func(id model.RepoID) (canBeFreed bool) {
		state := s[id]
		if state == nil || state.Phase != model.Deleted {
			return false
		}
		isCounted[id] = true
		for _, pinning := range state.Forks {
			if !isCounted[pinning] {
				isCounted[pinning] = true
				count++
			}
		}
		return count <= catalog.MaxReviewedForks
	}
	addForks(fork.ParentID) // A parent that was never written has no layer.
	for _, layerID := range slices.Backward(fork.State.Lineage.Ancestors) {
		if !addForks(layerID.Repo) {
			break
		}
		counts = append(counts, count)
	}
	return counts
}

// pinReview divides the pins of a fork by whether it or one of its forks reads their versions.
type pinReview struct {
	required []catalog.PinClaim
	// unusedAncestors are deleted, and have no required layer. unusedVersions has the unread versions of the others.
	unusedAncestors []model.RepoID
	unusedVersions  []catalog.UnpinVersions
}

func (r *pinReview) releasesNothing() bool { return len(r.unusedAncestors)+len(r.unusedVersions) == 0 }

// findUnusedPins omits the pins of an undeleted fork on an undeleted ancestor, since their release would end its merges by sharing.
func (l Leader) findUnusedPins(id model.RepoID, ancestors AncestorStates) (review pinReview, err error) {
	isKnown, isDeleted := false, false
	err = l.viewRecoveredCatalog(l.Context, func(c *catalog.Catalog) {
		if fork := c.GetRepository(id); !catalog.IsReleased(fork) {
			review.required, isKnown = c.ListRequiredLayers(fork)
			isDeleted = fork.Phase == model.Deleted
		}
	})
	if !isKnown {
		return review, err
	}
	requiredSeqs := map[model.RepoID][]uint64{}
	for _, claim := range review.required {
		requiredSeqs[claim.Key.Parent] = append(requiredSeqs[claim.Key.Parent], claim.Seq)
	}
	for ancestor, state := range ancestors {
		unusedSeqs := slices.DeleteFunc(slices.Clone(state.PinnedSeqs), func(seq uint64) bool { return seq == 0 || slices.Contains(requiredSeqs[ancestor], seq) })
		switch {
		case state.Phase == model.Deleted && len(state.PinnedSeqs) > 0 && requiredSeqs[ancestor] == nil:
			review.unusedAncestors = append(review.unusedAncestors, ancestor)
		case (state.Phase == model.Deleted || isDeleted) && len(unusedSeqs) > 0 && l.Config.Directory.GetClusterVersion() >= model.ClusterVersion6:
			review.unusedVersions = append(review.unusedVersions, catalog.UnpinVersions{Key: catalog.PinKey{Parent: ancestor, Fork: id}, Seqs: unusedSeqs})
		}
	}
	return review, err
}

// ReleaseAncestors removes the pins that neither a fork nor its forks need, if the fork or the pinned ancestor is deleted.
func (l Leader) ReleaseAncestors(id model.RepoID, ancestors AncestorStates) error {
	if review, err := l.findUnusedPins(id, ancestors); review.releasesNothing() {
		return err
	}
	if _, err := l.Propose(&catalog.Command{FreezeLineage: &id}); err != nil {
		return err
	}
	// From here on, the required layers can only become fewer.
	review, err := l.findUnusedPins(id, ancestors)
	if review.releasesNothing() {
		return err
	}
	sources, err := l.findCopySources(id, review.unusedAncestors)
	if err != nil {
		return err
	}
	if isPinned, err := l.PinLayers(append(review.required, sources...)); !isPinned {
		return err
	}
	voters := l.Group.GetStatus().Voters
	if len(voters) < min(releaseCopyCount, len(l.Config.Directory.GetReplicas(l.ShardID))) {
		return status.Errorf(status.Unavailable, "shard %d has only %d voters", l.ShardID, len(voters))
	}
	err = l.service.extents.Bind(l.Leader).CheckCopies(l.Context, voters)
	for _, ancestor := range review.unusedAncestors {
		if err == nil {
			_, err = router.Call(l.Context, l.Router, UnpinMethod, &PinCall{Key: catalog.PinKey{Parent: ancestor, Fork: id}})
		}
	}
	for _, versions := range review.unusedVersions {
		if err == nil {
			_, err = router.Call(l.Context, l.Router, unpinVersionsMethod, &unpinVersionsCall{Command: versions})
		}
	}
	return err
}

// PinLayers reports whether each claim has a pin at its Seq afterwards. One does not if a forced recovery dropped that version.
func (l Leader) PinLayers(claims []catalog.PinClaim) (isPinned bool, err error) {
	for page := range slices.Chunk(claims, ClaimPageSize) {
		if _, err := l.Propose(&catalog.Command{RecordPins: page}); err != nil {
			return false, err
		}
	}
	_, sendError := l.SendClaims(l.Context, claims)
	if err := cmp.Or(l.unpinIfReleased(claims), sendError); err != nil {
		return false, err
	}
	for _, claim := range claims {
		state, err := router.Call(l.Context, l.Router, DescribeAncestorMethod, &PinCall{Key: claim.Key})
		// Any pin satisfies a claim on the empty version 0.
		if err != nil || !slices.ContainsFunc(state.PinnedSeqs, func(seq uint64) bool { return seq == claim.Seq || claim.Seq == 0 }) {
			return false, err
		}
	}
	return true, nil
}

// unpinIfReleased removes the pins of claims, which have one fork, if that is released: its finalization may have preceded them.
// A later finalization finds them in model.Repository.PinnedAncestors.
func (l Leader) unpinIfReleased(claims []catalog.PinClaim) error {
	if len(claims) == 0 {
		return nil
	}
	fork, err := l.checkFork(l.Context, &CheckForkCall{Fork: claims[0].Key.Fork})
	for _, claim := range claims {
		if err == nil && fork.Released {
			_, err = router.Call(l.Context, l.Router, UnpinMethod, &PinCall{Key: claim.Key})
		}
	}
	return err
}

// IsRestrictionExpired reports whether one of the oldest expiredCount layers was written with the restriction of lineage in place.
// That holds for a descendant of the last restricted repository. Its ancestors can also follow the restricted layers, after a
// merge from the parent. So a creation time counts only if it is later by marginMilliseconds, which exceeds any clock offset.
func (s AncestorStates) IsRestrictionExpired(lineage *model.Lineage, expiredCount int, marginMilliseconds int64) bool {
	if lineage.RestrictedCount == 0 || expiredCount <= lineage.RestrictedCount {
		return false
	}
	sourceID := lineage.Ancestors[lineage.RestrictedCount-1].Repo
	return slices.ContainsFunc(lineage.Ancestors[lineage.RestrictedCount:expiredCount], func(expired model.LayerID) bool {
		source, state := s[sourceID], s[expired.Repo]
		return source != nil && state != nil &&
			(slices.Contains(state.PinnedRepos, sourceID) || source.CreatedAt != 0 && state.CreatedAt > source.CreatedAt+marginMilliseconds)
	})
}
