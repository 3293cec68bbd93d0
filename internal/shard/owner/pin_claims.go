package owner

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
)

// claimPageSize bounds the records that one call reads, and the claims in one log entry.
const claimPageSize = 512

// claimPins restores the pins of one page of this shard's forks. A fork whose parent's record was
// lost has also lost the chain of pins to its older ancestors, so it pins those itself.
func (l leader) claimPins(ctx context.Context, call *claimPinsCall) (*claimPinsResponse, error) {
	var forks []*model.Repository
	var claims []catalog.PinClaim
	var response claimPinsResponse
	err := l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		forks, response = listAffectedForks(c, call)
		for _, fork := range forks {
			claims = append(claims, c.ListParentClaims(fork)...)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := l.markLostLayers(ctx, forks, call.Recovered); err != nil {
		return nil, err
	}
	withoutAncestors, err := l.sendClaims(ctx, claims)
	if err != nil {
		return nil, err
	}
	claims, err = replica.QueryCatalog(l.replica, func(c *catalog.Catalog) (direct []catalog.PinClaim) {
		for _, fork := range forks {
			if withoutAncestors[fork.ParentID] || fork.IsLineageFrozen || fork.Origin != nil {
				direct = append(direct, c.ListAncestorClaims(fork)...)
			}
		}
		return direct
	})
	for page := range slices.Chunk(claims, claimPageSize) {
		if err == nil {
			_, err = l.propose(&catalog.Command{RecordPins: page})
		}
	}
	if err == nil {
		_, err = l.sendClaims(ctx, claims)
	}
	return &response, err
}

// listAffectedForks returns the unreleased forks of one page that are in the recovered shard or
// have an ancestor there. The page ends before a pending fork of a parent in that shard: its pin
// may be lost, but its version is not recorded yet.
func listAffectedForks(c *catalog.Catalog, call *claimPinsCall) (forks []*model.Repository, page claimPinsResponse) {
	isInRecoveredShard := func(layerID model.LayerID) bool { return layerID.Repo.Shard() == call.Recovered }
	page.Last = call.After
	recordCount := 0
	for repository := range c.ListByID(call.After) {
		hasRecoveredParent, isPending := repository.ParentID.Shard() == call.Recovered, repository.Phase == model.PendingFork
		if recordCount++; recordCount > claimPageSize || isPending && hasRecoveredParent {
			return forks, page
		}
		page.Last = repository.State.ID
		if repository.ParentID.IsZero() || isPending || catalog.IsReleased(repository) {
			continue
		}
		if hasRecoveredParent || call.Shard == call.Recovered || slices.ContainsFunc(repository.State.Lineage.ListLayerIDs(), isInRecoveredShard) {
			forks = append(forks, repository)
		}
	}
	page.IsComplete = true
	return forks, page
}

// sendClaims returns the claimed repositories that keep no ancestor pinned.
func (l leader) sendClaims(ctx context.Context, claims []catalog.PinClaim) (withoutAncestors map[model.RepoID]bool, err error) {
	claimsByShard := map[model.ShardID][]catalog.PinClaim{}
	for _, claim := range claims {
		shard := claim.Key.Parent.Shard()
		claimsByShard[shard] = append(claimsByShard[shard], claim)
	}
	withoutAncestors = map[model.RepoID]bool{}
	for shard, claims := range claimsByShard {
		for page := range slices.Chunk(claims, claimPageSize) {
			response, err := router.Call(ctx, l.service.router, rebuildPinsMethod, &rebuildPinsCall{Shard: shard, Claims: page})
			if err != nil {
				return nil, err
			}
			for _, id := range response.WithoutAncestors {
				withoutAncestors[id] = true
			}
		}
	}
	return withoutAncestors, nil
}

func (l leader) rebuildPins(ctx context.Context, call *rebuildPinsCall) (*rebuildPinsResponse, error) {
	version := l.service.config.Directory.GetClusterVersion()
	var missing []catalog.PinClaim
	err := l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		missing = slices.DeleteFunc(slices.Clone(call.Claims), func(claim catalog.PinClaim) bool { return !c.CanRebuildPin(claim, version) })
		return nil
	})
	if err == nil && len(missing) > 0 {
		_, err = l.propose(&catalog.Command{RebuildPins: missing})
	}
	if err != nil {
		return nil, err
	}
	return replica.QueryCatalog(l.replica, func(c *catalog.Catalog) *rebuildPinsResponse {
		response := new(rebuildPinsResponse)
		for _, claim := range call.Claims {
			if !c.PinsAncestors(claim.Key.Parent) {
				response.WithoutAncestors = append(response.WithoutAncestors, claim.Key.Parent)
			}
		}
		return response
	})
}
