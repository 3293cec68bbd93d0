package backup

import (
	"context"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/support/status"
)

// linkFork implements backupapi.Link. The fork keeps its layers, like one that was restored with copies of its parent's.
func (l Leader) linkFork(ctx context.Context, call *backupapi.LinkCall) (*backupapi.Empty, error) {
	var record *model.Repository
	if err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		record = c.GetRepository(call.Fork)
		return nil
	}); err != nil || record == nil || record.Phase != model.Live {
		return nil, err
	}
	if !catalog.IsRestoredFork(record) || call.Parent == call.Fork {
		return nil, status.Errorf(status.Invalid, "repository %s is no restored fork, or is named as its own parent", call.Fork)
	}
	if record.ParentID == call.Parent {
		return nil, nil
	}
	getPhase := func(id model.RepoID) (model.Phase, error) {
		state, err := router.Call(ctx, l.Router, fork.DescribeAncestorMethod, &fork.PinCall{Key: catalog.PinKey{Parent: id, Fork: call.Fork}})
		if err != nil {
			return 0, err
		}
		return state.Phase, nil
	}
	if phase, err := getPhase(record.ParentID); err != nil || record.ParentID != call.SourceParent && (phase == model.Live || phase == model.Restorable) {
		return nil, err
	}
	if phase, err := getPhase(call.Parent); err != nil || phase != model.Live {
		return nil, err
	}
	// The parent may have collected objects of the fork since its restore. With an unknown ancestor, each prune still counts the fork.
	key, unknown := catalog.PinKey{Parent: call.Parent, Fork: call.Fork}, catalog.PinKey{Parent: catalog.GetUnknownAncestorID(l.ShardID), Fork: call.Fork}
	_, err := l.Propose(&catalog.Command{RecordPins: []catalog.PinClaim{{Key: key}, {Key: unknown}}})
	if err == nil {
		err = l.pinEmptyVersion(ctx, key)
	}
	if err == nil {
		_, err = l.Propose(&catalog.Command{LinkFork: &catalog.LinkFork{Key: key, ExpectedParent: record.ParentID}, Audit: call.Audit})
	}
	return nil, err
}
