package backup

import (
	"cmp"
	"context"
	"errors"

	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
)

// importIntactVersions imports source, unless it is nil, and call.SharedVersions. Damage fails only the
// repositories that read the damaged version, which are those that Verify names. An error ends the restore.
func (r *restoration) importIntactVersions(ctx context.Context, call backupapi.BeginCall, source *model.Repository) (*importOutcome, error) {
	if source != nil && source.State.Seq == 0 && len(call.SharedVersions) > 0 {
		return r.importUnwrittenRepository(ctx, call, source)
	}
	outcome := new(importOutcome)
	// A conflict follows a lost answer or a concurrent creation. The next BeginCall finds out which.
	isConflict := func(err error) bool {
		return client.GetCode(err) == client.CodeConflict || client.GetCode(err) == client.CodeNameExists
	}
	cause := repeatWhile(ctx, isConflict, func() (err error) {
		outcome.ParentID, err = r.importRepository(ctx, &call, source)
		return err
	})
	if cause == nil {
		return outcome, nil
	}
	if errors.Is(cause, errDamaged) {
		intact, err := r.selectIntactVersions(ctx, &call)
		if err != nil {
			return nil, err
		}
		if len(intact) < len(call.SharedVersions) {
			call.SharedVersions = intact
			return r.importIntactVersions(ctx, call, source)
		}
	}
	var err error
	outcome.IsTransient = isTransient(cause)
	outcome.Failure, err = r.recordFailure(&call, cmp.Or(context.Cause(ctx), cause))
	if err == nil && source != nil && len(call.SharedVersions) > 0 && !isClusterError(cause) {
		return r.importSharedVersions(ctx, call)
	}
	return outcome, err
}

// importSharedVersions imports call.SharedVersions as a deleted ancestor.
func (r *restoration) importSharedVersions(ctx context.Context, call backupapi.BeginCall) (*importOutcome, error) {
	call.IsPublished = false
	return r.importIntactVersions(ctx, call, nil)
}

// importUnwrittenRepository handles a source that was backed up before its first write, and its forks after that.
// No step can return a layer to Seq 0, so the later versions get their own record.
func (r *restoration) importUnwrittenRepository(ctx context.Context, call backupapi.BeginCall, source *model.Repository) (*importOutcome, error) {
	shared, err := r.importSharedVersions(ctx, call)
	if err != nil {
		return nil, err
	}
	call.Key[0]++ // A BeginCall releases the imports that have its key.
	call.SharedVersions = nil
	published, err := r.importIntactVersions(ctx, call, source)
	if err != nil || published.IsTransient {
		return published, err
	}
	return &importOutcome{ParentID: cmp.Or(published.ParentID, shared.ParentID), Failure: shared.Failure, IsTransient: shared.IsTransient}, nil
}

// selectIntactVersions returns the intact ones of call.SharedVersions, and adds the others to r.damagedVersions.
func (r *restoration) selectIntactVersions(ctx context.Context, call *backupapi.BeginCall) (intact []model.LayerID, err error) {
	verifier := newVerifier(r.store)
	for _, version := range call.SharedVersions {
		key := makeLayerKey(version)
		entry, err := r.plan.layers.getValue(key)
		if err == nil {
			err = verifier.verifyLayer(ctx, entry)
		}
		if err == nil {
			intact = append(intact, version)
		} else if errors.Is(err, errDamaged) {
			err = r.damagedVersions.putValue(key, []byte(formatInheritedFailure(call.Name, err)))
		}
		if err != nil {
			return nil, err
		}
	}
	return intact, nil
}
