package backup

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
)

// waitForBackupShare charges a call with message as elastic work.
func waitForBackupShare(ctx context.Context, message msgp.Sizer) error {
	return limiter.Get().WaitForCPU(ctx, backupapi.LimiterKey, limiter.RequestCost+limiter.EstimateMessageCost(message.Msgsize()))
}

// exportForBackup pins nothing. If an extent of the layer is gone before the caller has read it, the caller starts again.
func (l Leader) exportForBackup(ctx context.Context, call *backupapi.ExportCall) (*backupapi.ExportResponse, error) {
	response := &backupapi.ExportResponse{LayerID: call.LayerID}
	err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		if call.Name != "" {
			live, err := kernel.FindTarget(c, &shardapi.Target{Name: call.Name})
			if err != nil {
				return err
			}
			response.LayerID = live.State.GetLayerID()
		} else if !c.RetainsVersion(call.LayerID.Repo, call.LayerID.Seq) {
			return status.Errorf(status.NotFound, "version %d of repository %s no longer exists", call.LayerID.Seq, call.LayerID.Repo)
		}
		response.Repository, response.HasLostPack = *c.GetRepository(response.LayerID.Repo), c.HasLostExtent(response.LayerID)
		return nil
	})
	if err != nil || response.LayerID.Seq == 0 {
		return response, err
	}
	exported, err := l.Config.Replicas.ExportLayer(ctx, response.LayerID, new(layer.Layer))
	if status.GetCode(err) == status.NotFound && call.Name != "" {
		return nil, status.Errorf(status.Unavailable, "%v", err) // Only a confirmed read may report a deletion.
	} else if err != nil {
		return nil, err
	}
	response.Totals = exported.Totals
	response.RefParts, response.Packs = backupapi.SplitLayer(exported, call.KnownHashes)
	return response, waitForBackupShare(ctx, response)
}

func (l Leader) exportAncestor(ctx context.Context, call *backupapi.ExportCall) (*backupapi.Ancestor, error) {
	ancestor := new(backupapi.Ancestor)
	return ancestor, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		switch record := c.GetRepository(call.LayerID.Repo); {
		case record == nil:
		case record.Phase == model.Live:
			ancestor.LiveName = record.Name
			pinnedSeqs := c.ListSeqsOfPin(catalog.PinKey{Parent: record.State.ID, Fork: call.Fork})
			ancestor.IsEmpty = record.ParentID.IsZero() && slices.Equal(pinnedSeqs, []uint64{0})
		default:
			ancestor.PinnedRepos = fork.ListPinnedRepos(record)
		}
		return nil
	})
}

func (l Leader) BeginImport(ctx context.Context, call *backupapi.BeginCall) (*backupapi.BeginResponse, error) {
	if err := waitForBackupShare(ctx, call); err != nil {
		return nil, err
	}
	response := new(backupapi.BeginResponse)
	var retained []model.VersionMapping
	needsImport := false
	err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		response.Holder, _ = kernel.FindTarget(c, &shardapi.Target{Name: call.Name}) // The only error is NotFound.
		needsImport = call.IsPublished && response.Holder == nil
		if !needsImport && len(call.SharedVersions) > 0 {
			response.Versions = c.FindImportedVersions(call.Key, call.SharedVersions)
			retained = c.FindRetainedVersions(response.Holder, call.SharedVersions)
			needsImport = response.Versions == nil
		}
		return nil
	})
	if err != nil || !needsImport {
		return response, err
	}
	if err := l.Config.Disk.CheckOwnerSpace(diskspace.MinForWrites); err != nil {
		return nil, err
	}
	now, err := l.ReadClock()
	if err != nil {
		return nil, err
	}
	command := &catalog.Import{ID: model.ImportID{Key: call.Key, Nonce: rand.Uint64()}, ReleasesKey: true, Begins: true}
	if retained != nil && l.canReadVersions(ctx, retained) {
		command.ID.Repo, command.Pins, command.Finishes = retained[0].Restored.Repo, retained, true
		response.Versions = retained
	} else {
		command.ID.Repo = model.NewRepoID(l.ShardID)
		command.Create = &model.Repository{State: model.RepoState{ID: command.ID.Repo}, Name: call.Name, Phase: model.Importing}
		command.Create.CopiedTargets = &model.TargetList{RestoredAt: now.Latest}
		response.Import, response.Time = &command.ID, now.Latest
	}
	_, err = l.Propose(&catalog.Command{Import: command})
	return response, err
}

func (l Leader) getImportingRepository(ctx context.Context, id model.ImportID) (repository *model.Repository, err error) {
	err = l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		repository, err = c.GetImportingRepository(id)
		return err
	})
	return repository, err
}

func (l Leader) FinishImport(ctx context.Context, call *backupapi.FinishCall) (*backupapi.Empty, error) {
	if err := waitForBackupShare(ctx, call); err != nil {
		return nil, err
	}
	imported, err := l.getImportingRepository(ctx, call.Import)
	if err != nil {
		return nil, err
	}
	if call.Repository != nil {
		call.Repository.RemovedIDs = nil
		if err := l.pinImportedLineage(ctx, call); err != nil {
			return nil, err
		}
		if err := l.verifyImportedRefs(ctx, imported, call.Repository); err != nil && (!call.AllowsBrokenRefs || status.GetCode(err) != status.Invalid) {
			return nil, err
		}
	}
	_, err = l.Propose(&catalog.Command{Import: &catalog.Import{ID: call.Import, Finishes: true, Publish: call.Repository}, Audit: call.Audit})
	return nil, err
}

// pinImportedLineage gives call.Import a direct pin on each layer of call.Repository, because imported ancestors pin nothing.
// A fork whose parent is not in the cluster gets a ParentID without a record, as if that had been collected.
func (l Leader) pinImportedLineage(ctx context.Context, call *backupapi.FinishCall) error {
	id, fork := call.Import.Repo, call.Repository
	var claims []catalog.PinClaim
	for _, layerID := range fork.State.Lineage.ListLayerIDs() {
		claims = append(claims, catalog.PinClaim{Key: catalog.PinKey{Parent: layerID.Repo, Fork: id}, Seq: layerID.Seq, IsDirect: true})
	}
	isPinned, err := l.service.fork.Bind(l.Leader).PinLayers(claims)
	switch {
	case err != nil:
	case !isPinned:
		err = status.Errorf(status.Conflict, "a layer that %s inherits was released during the restore; run the restore again", fork.Name)
	case fork.ParentID.IsZero():
		if fork.ParentName != "" || len(claims) > 0 {
			fork.ParentID = model.NewRepoID(l.ShardID)
		}
	case !slices.ContainsFunc(claims, func(claim catalog.PinClaim) bool { return claim.Key.Parent == fork.ParentID }):
		err = l.pinEmptyVersion(ctx, catalog.PinKey{Parent: fork.ParentID, Fork: id})
	}
	for _, source := range call.CopySources {
		key := catalog.PinKey{Parent: source.ID, Fork: id}
		if err == nil {
			_, err = l.Propose(&catalog.Command{RecordPins: []catalog.PinClaim{{Key: key}}})
		}
		if err == nil {
			err = l.pinEmptyVersion(ctx, key)
		}
	}
	return err
}

// pinEmptyVersion lets the prunes of an ancestor count a restored fork that reads none of its layers, but may have copies.
func (l Leader) pinEmptyVersion(ctx context.Context, key catalog.PinKey) error {
	_, err := l.service.fork.Bind(l.Leader).SendClaims(ctx, []catalog.PinClaim{{Key: key, IsDirect: true}})
	return err
}

func (l Leader) releaseImport(_ context.Context, call *backupapi.ReleaseCall) (*backupapi.Empty, error) {
	_, err := l.Propose(&catalog.Command{Import: &catalog.Import{ID: model.ImportID{Key: call.Key}, ReleasesKey: true}})
	return nil, err
}
