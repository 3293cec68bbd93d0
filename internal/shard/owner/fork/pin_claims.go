package fork

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
)

// ClaimPageSize bounds the records that one call reads, and the claims in one log entry.
const ClaimPageSize = 512

// SendClaims returns the claimed repositories that keep no ancestor pinned.
func (l Leader) SendClaims(ctx context.Context, claims []catalog.PinClaim) (withoutAncestors map[model.RepoID]bool, err error) {
	claimsByShard := map[model.ShardID][]catalog.PinClaim{}
	for _, claim := range claims {
		shard := claim.Key.Parent.Shard()
		claimsByShard[shard] = append(claimsByShard[shard], claim)
	}
	withoutAncestors = map[model.RepoID]bool{}
	for shard, claims := range claimsByShard {
		for page := range slices.Chunk(claims, ClaimPageSize) {
			response, err := router.Call(ctx, l.Router, RebuildPinsMethod, &RebuildPinsCall{Shard: shard, Claims: page})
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

func (l Leader) rebuildPins(ctx context.Context, call *RebuildPinsCall) (*rebuildPinsResponse, error) {
	var missing []catalog.PinClaim
	err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		missing = slices.DeleteFunc(slices.Clone(call.Claims), func(claim catalog.PinClaim) bool { return !c.CanRebuildPin(claim) })
		return nil
	})
	if err == nil && len(missing) > 0 {
		_, err = l.Propose(&catalog.Command{RebuildPins: missing})
	}
	if err != nil {
		return nil, err
	}
	return replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) *rebuildPinsResponse {
		response := new(rebuildPinsResponse)
		for _, claim := range call.Claims {
			if !c.PinsAncestors(claim.Key.Parent) {
				response.WithoutAncestors = append(response.WithoutAncestors, claim.Key.Parent)
			}
		}
		return response
	})
}
