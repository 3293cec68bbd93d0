package recovery

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// ListBrokenForks returns the names of the live forks of shard that inherit a layer which is dropped, unreadable or in
// one of lostShards. damaged has the results of ListUnreadableRepositories for all shards.
func (s *Service) ListBrokenForks(ctx context.Context, shard model.ShardID, lostShards []model.ShardID, damaged []model.RepoID) (names []string, err error) {
	l, err := s.GetShardLeader(shard)
	if err != nil {
		return nil, err
	}
	isDamaged, isBroken := map[model.RepoID]bool{}, map[model.LayerID]bool{}
	for _, id := range damaged {
		isDamaged[id] = true
	}
	checkLayer := func(layerID model.LayerID) error {
		layerShard := layerID.Repo.Shard()
		if _, isChecked := isBroken[layerID]; isChecked || slices.Contains(lostShards, layerShard) {
			isBroken[layerID] = isBroken[layerID] || !isChecked
			return nil
		}
		if !isDamaged[layerID.Repo] && l.Config.GetShardEpoch(layerShard) == 0 {
			return nil
		}
		_, err := router.Call(ctx, l.Router, checkLayerDataMethod, &kernel.CheckLayerCall{Layer: layerID})
		if isBroken[layerID] = status.GetCode(err) == status.SnapshotLost; isBroken[layerID] {
			return nil
		}
		return err
	}
	for after := (model.RepoID{}); ; {
		page, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []*model.Repository { return listRecords(c, after) })
		if len(page) == 0 {
			return names, err
		}
		for _, record := range page {
			if after = record.State.ID; record.Phase != model.Live {
				continue
			}
			for _, layerID := range record.State.Lineage.ListLayerIDs() {
				if err := checkLayer(layerID); err != nil {
					return nil, err
				}
			}
			if !slices.ContainsFunc(record.State.Lineage.ListLayerIDs(), func(id model.LayerID) bool { return isBroken[id] }) {
				continue
			}
			// The fork may have released that layer since the page was read.
			current, err := l.Replica.GetLiveRepository(record.State.ID)
			if err == nil && slices.ContainsFunc(current.State.Lineage.ListLayerIDs(), func(id model.LayerID) bool { return isBroken[id] }) {
				names = append(names, current.Name)
			}
		}
	}
}

func listRecords(c *catalog.Catalog, after model.RepoID) (page []*model.Repository) {
	for record := range c.ListByID(after) {
		if page = append(page, record); len(page) == fork.ClaimPageSize {
			break
		}
	}
	return page
}

// checkLayerData implements checkLayerDataMethod.
func (l Leader) checkLayerData(ctx context.Context, call *kernel.CheckLayerCall) (*actorapi.Empty, error) {
	layerID, isRetained, hasLostExtent := call.Layer, false, false
	err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		isRetained, hasLostExtent = c.RetainsVersion(layerID.Repo, layerID.Seq), c.HasLostExtent(layerID)
		return nil
	})
	if err == nil && isRetained {
		err = l.Replica.CheckStoredVersion(ctx, layerID)
	}
	if status.GetCode(err) == status.Corrupt || err == nil && hasLostExtent {
		return nil, status.Errorf(status.SnapshotLost, "no replica has all files of version %d of repository %s", layerID.Seq, layerID.Repo)
	}
	if err != nil {
		return nil, err
	}
	return l.checkLayer(ctx, call)
}
