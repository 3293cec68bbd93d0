package records

import (
	"cmp"
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
)

func (l Leader) createRepository(ctx context.Context, call *shardapi.CreateCall) (*shardapi.WriteResponse, error) {
	request := &call.Request
	request.Idempotency = kernel.ChargeNamespace(&request.Target, request.Idempotency)
	err := l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		if err := c.CheckAttemptStart(call.Attempt); err != nil {
			return err
		}
		return cmp.Or(kernel.CheckTargetToken(c, &request.Target), l.CheckAuditLimit(c, request.Target.Audit, request.Idempotency))
	})
	if err != nil {
		return nil, err
	}
	if err := l.Config.Disk.CheckOwnerSpace(diskspace.MinForWrites); err != nil {
		return nil, err
	}
	now, err := l.ReadClock()
	if err != nil {
		return nil, err
	}
	repository := &model.Repository{
		State: model.RepoState{
			ID: model.NewRepoID(l.ShardID), Format: request.Format,
			DefaultBranch: request.DefaultBranch, DenyForcePush: request.DenyForcePush, Landing: request.Landing, LFSMode: request.LFSMode,
		},
		Name: request.Target.Name, ReadOnly: request.ReadOnly, Labels: request.Labels, ReadRepos: request.ReadRepos, MaxBytes: request.MaxBytes,
		CreatedAt: now.Latest, ExpiresAt: catalog.ComputeExpiry(now.Latest, request.TTLSeconds),
	}
	repository.CreatedBy = request.Target.TokenID
	if request.Idempotency != nil {
		repository.TokenKeyID = request.TokenKeyID
	}
	repository.State.Adoptions, repository.HasDefaultMaxForks = request.Adoptions, request.Parent != nil || request.MaxBytes > 0
	if request.Limits != nil {
		l.service.limitFork(repository, request.Limits)
	}
	if request.Parent != nil {
		return l.service.fork.Bind(l.Leader).CreateFork(ctx, call, repository)
	}
	return l.ProposeAttempt(l.RequireToken(&catalog.Command{Time: now.Latest, Create: repository, Audit: request.Target.Audit}, &request.Target), call.Attempt, request.Idempotency)
}

// limitFork keeps a fork from outliving or outgrowing the repository whose token makes it.
func (s *Service) limitFork(fork *model.Repository, limits *shardapi.ForkLimits) {
	fork.ExpiresAt = chooseStricterLimit(fork.ExpiresAt, limits.ExpiresAt)
	if fork.MaxBytes == 0 || fork.MaxBytes > cmp.Or(limits.MaxBytes, s.Config.MaxRepositoryBytes) {
		fork.MaxBytes = limits.MaxBytes
	}
	if len(limits.Counts) > 0 {
		fork.ForkCharge = &model.ForkCharge{Limits: limits.Counts, ExpiresAt: limits.TokenExpiresAt}
	}
	fork.IsSelfProtected = fork.IsProtected() && !fork.CreatedBy.IsZero()
}

// chooseStricterLimit compares two limits, of which 0 means none.
func chooseStricterLimit(first, second int64) int64 {
	return min(cmp.Or(first, second), cmp.Or(second, first))
}

func (l Leader) UpdateRepository(ctx context.Context, call *shardapi.ChangeCall) (*shardapi.WriteResponse, error) {
	return l.changeRepository(ctx, call, func(c *catalog.Catalog) (*catalog.Command, error) {
		repository, err := kernel.FindTarget(c, &call.Target)
		if err != nil {
			return nil, err
		}
		return &catalog.Command{Update: &catalog.Update{Repo: repository.State.ID, Settings: call.Settings}}, nil
	})
}

// changeRepository commits the command that newCommand returns.
// A repeated request gets its first result even if the repository is gone.
func (l Leader) changeRepository(ctx context.Context, call *shardapi.ChangeCall, newCommand func(*catalog.Catalog) (*catalog.Command, error)) (*shardapi.WriteResponse, error) {
	var idempotencyRecord []byte
	var command *catalog.Command
	err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) (err error) {
		if err := kernel.CheckTargetToken(c, &call.Target); err != nil {
			return err
		}
		if idempotencyRecord, err = c.GetIdempotencyRecord(call.Idempotency); idempotencyRecord != nil || err != nil {
			return err
		}
		command, err = newCommand(c)
		if err != nil {
			return err
		}
		if err := c.CheckAttemptStart(call.Attempt); err != nil {
			return err
		}
		command.Audit, err = l.admitChange(c, command, call.Target.Audit)
		return err
	})
	if err != nil {
		return nil, err
	}
	if idempotencyRecord != nil {
		return &shardapi.WriteResponse{Result: idempotencyRecord, Index: call.Attempt.BaseIndex, IsReplay: true}, nil
	}
	return l.ProposeAttempt(l.RequireToken(command, &call.Target), call.Attempt, kernel.ChargeNamespace(&call.Target, call.Idempotency))
}

// admitChange checks the space for the audit record of command, and returns that record. It never refuses a deletion.
func (l Leader) admitChange(c *catalog.Catalog, command *catalog.Command, record *model.AuditRecord) (*model.AuditRecord, error) {
	switch {
	case command.Update != nil:
		if err := l.CheckSpaceForAudit(record); err != nil {
			return nil, err
		}
		return l.ChargeChange(c, record, command.Update.Repo, kernel.SettingsChange)
	case command.Restore != nil:
		if err := l.Config.Disk.CheckOwnerSpace(diskspace.MinForRestores); err != nil {
			return nil, err
		}
		if deleted := c.FindRestorable(command.Restore.Name); deleted != nil {
			return l.ChargeChange(c, record, deleted.State.ID, kernel.RestoreChange)
		}
	}
	return record, nil
}

func (l Leader) getBaseIndex(context.Context, *shardapi.ResolveCall) (*shardapi.WriteResponse, error) {
	response := new(shardapi.WriteResponse)
	return response, l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		response.Index = c.GetAppliedIndex()
		return nil
	})
}

func (l Leader) resolveAttempt(ctx context.Context, call *shardapi.ResolveCall) (*shardapi.WriteResponse, error) {
	checkBase := func(c *catalog.Catalog) error {
		if call.Attempt.BaseIndex > c.GetAppliedIndex() {
			return status.Errorf(status.Conflict, "a forced recovery of shard %d dropped entry %d, the base of the attempt", l.ShardID, call.Attempt.BaseIndex)
		}
		return nil
	}
	if err := l.CheckWrite(ctx, checkBase); err != nil {
		return nil, err
	}
	outcome, err := l.Propose(&catalog.Command{Resolve: &call.Attempt})
	if err != nil {
		return nil, err
	}
	return &shardapi.WriteResponse{Result: outcome.Result, Index: outcome.Index, Aborted: !outcome.Repeated}, nil
}
