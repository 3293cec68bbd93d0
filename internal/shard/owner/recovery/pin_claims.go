package recovery

import (
	"context"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/replica"
)

// ClaimPins sends every row again that the records of one page of this shard's forks imply in a recovered shard. A fork
// whose parent's record was lost has also lost the chain of pins to its older ancestors, so it pins those itself.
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
	isOrphan := map[model.RepoID]bool{}
	for _, fork := range forks { // A fork freezes its lineage before it releases its parent.
		isOrphan[fork.State.ID] = withoutAncestors[fork.ParentID] && call.includesRecovered(fork.ParentID.Shard()) && !fork.IsLineageFrozen && fork.Origin == nil
	}
	claims, err = replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) (direct []catalog.PinClaim) {
		for _, fork := range forks {
			var ancestorClaims []catalog.PinClaim
			if withoutAncestors[fork.ParentID] || fork.IsLineageFrozen || fork.Origin != nil {
				ancestorClaims = c.ListAncestorClaims(fork)
			}
			direct = append(direct, appendSourceClaims(ancestorClaims, fork, call)...)
		}
		return direct
	})
	records := slices.Clone(claims)
	for _, fork := range forks {
		if isOrphan[fork.State.ID] { // Its parent may have copied from any ancestor, whose prunes then have to count it.
			records = append(records, catalog.PinClaim{Key: catalog.PinKey{Parent: catalog.GetUnknownAncestorID(l.ShardID), Fork: fork.State.ID}})
		}
	}
	for page := range slices.Chunk(records, fork.ClaimPageSize) {
		if err == nil {
			_, err = l.Propose(&catalog.Command{RecordPins: page})
		}
	}
	if err == nil {
		_, err = l.service.fork.Bind(l.Leader).SendClaims(ctx, claims)
	}
	for _, fork := range forks {
		if err == nil && fork.IsLineageFrozen { // Its record still lists the ancestors that it has released.
			_, err = l.Propose(&catalog.Command{ReviewLineage: &fork.State.ID})
		}
	}
	if err == nil {
		err = l.resendTokenIssuances(ctx, call, forks, isOrphan)
	}
	if err == nil {
		err = l.resendForkCharges(ctx, call, forks)
	}
	return &response, err
}

// appendSourceClaims appends a claim for each recovered repository that record pins and that claims lacks. The fork has
// only copies of its objects, and no record has the version, so it claims the empty version 0. That makes prunes count it.
func appendSourceClaims(claims []catalog.PinClaim, record *model.Repository, call *ClaimPinsCall) []catalog.PinClaim {
	for _, source := range record.PinnedAncestors {
		isClaimed := slices.ContainsFunc(claims, func(claim catalog.PinClaim) bool { return claim.Key.Parent == source })
		if !isClaimed && source != record.ParentID && call.includesRecovered(source.Shard()) && !catalog.IsUnknownAncestorID(source) {
			claims = append(claims, catalog.PinClaim{Key: catalog.PinKey{Parent: source, Fork: record.State.ID}, IsDirect: true})
		}
	}
	return claims
}

// listAffectedForks returns the unreleased forks of one page that are in the recovered shard, or whose record
// names a repository or a token there. The page ends before a pending fork of a parent in that shard: its pin
// may be lost, but its version is not recorded yet.
func listAffectedForks(c *catalog.Catalog, call *ClaimPinsCall) (forks []*model.Repository, page claimPinsResponse) {
	isRecovered := func(id model.RepoID) bool { return call.includesRecovered(id.Shard()) }
	isLayerRecovered := func(layerID model.LayerID) bool { return isRecovered(layerID.Repo) }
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
		if call.includesRecovered(call.Shard) || call.includesRecovered(repository.CreatedBy.Shard()) || hasRecoveredCharge(repository, call) ||
			slices.ContainsFunc(fork.ListPinnedRepos(repository), isRecovered) || slices.ContainsFunc(repository.State.Lineage.ListLayerIDs(), isLayerRecovered) {
			forks = append(forks, repository)
		}
	}
	page.IsComplete = true
	return forks, page
}
