package recovery

import (
	"context"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/replica"
)

// ClaimPins restores the pins of one page of this shard's forks. A fork whose parent's record was
// lost has also lost the chain of pins to its older ancestors, so it pins those itself.
func (l Leader) ClaimPins(ctx context.Context, call *ClaimPinsCall) (*claimPinsResponse, error) {
	var forks []*model.Repository
	var claims []catalog.PinClaim
	var response claimPinsResponse
	err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		forks, response = listAffectedForks(c, call)
		for _, fork := range forks {
			claims = append(claims, c.ListParentClaims(fork)...)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := l.markLostLayers(ctx, forks, call); err != nil {
		return nil, err
	}
	withoutAncestors, err := l.service.fork.Bind(l.Leader).SendClaims(ctx, claims)
	if err != nil {
		return nil, err
	}
	claims, err = replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) (direct []catalog.PinClaim) {
		for _, fork := range forks {
			if withoutAncestors[fork.ParentID] || fork.IsLineageFrozen || fork.Origin != nil {
				direct = append(direct, c.ListAncestorClaims(fork)...)
			}
		}
		return direct
	})
	for page := range slices.Chunk(claims, fork.ClaimPageSize) {
		if err == nil {
			_, err = l.Propose(&catalog.Command{RecordPins: page})
		}
	}
	if err == nil {
		_, err = l.service.fork.Bind(l.Leader).SendClaims(ctx, claims)
	}
	return &response, err
}

// listAffectedForks returns the unreleased forks of one page that are in the recovered shard or
// have an ancestor there. The page ends before a pending fork of a parent in that shard: its pin
// may be lost, but its version is not recorded yet.
func listAffectedForks(c *catalog.Catalog, call *ClaimPinsCall) (forks []*model.Repository, page claimPinsResponse) {
	isInRecoveredShard := func(layerID model.LayerID) bool { return call.includesRecovered(layerID.Repo.Shard()) }
	page.Last = call.After
	recordCount := 0
	for repository := range c.ListByID(call.After) {
		hasRecoveredParent, isPending := call.includesRecovered(repository.ParentID.Shard()), repository.Phase == model.PendingFork
		if recordCount++; recordCount > fork.ClaimPageSize || isPending && hasRecoveredParent {
			return forks, page
		}
		page.Last = repository.State.ID
		if repository.ParentID.IsZero() || isPending || catalog.IsReleased(repository) {
			continue
		}
		if hasRecoveredParent || call.includesRecovered(call.Shard) || slices.ContainsFunc(repository.State.Lineage.ListLayerIDs(), isInRecoveredShard) {
			forks = append(forks, repository)
		}
	}
	page.IsComplete = true
	return forks, page
}
