package owner

import (
	"context"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// leader is a replica that believes it leads in term. The term fences its proposals, and
// it answers from its own state only in viewConfirmedCatalog.
type leader struct {
	service *Service
	shard   *shard
	replica *replica.Replica
	// ctx ends when the replica stops.
	ctx   context.Context
	group *multiraft.Group
	term  uint64
	// termReport is what the gateway of the request verifies before it uses the response.
	termReport model.TermReport
}

func (s *shard) getLeader() (leader, error) {
	l, err := s.getLeaderOfAnyEpoch()
	if err != nil {
		return leader{}, err
	}
	return l, l.enterEpoch()
}

// getLeaderOfAnyEpoch does not block. The caller calls enterEpoch before it uses the result.
func (s *shard) getLeaderOfAnyEpoch() (leader, error) {
	group, err := s.replica.GetGroup()
	if err != nil {
		return leader{}, err
	}
	term, err := group.GetLeaderTerm()
	if err != nil {
		return leader{}, err
	}
	return leader{service: s.service, shard: s, replica: s.replica, ctx: s.replica.Context(), group: group, term: term}, nil
}

// viewConfirmedCatalog calls read with a state that contains every write acknowledged before the call.
func (l leader) viewConfirmedCatalog(ctx context.Context, read func(*catalog.Catalog) error) error {
	_, err := runStep(l.service, confirmationStep, nil, func() (uint64, error) { return l.group.ConfirmWithTermReport(ctx, l.termReport) })
	if err != nil {
		return err
	}
	return l.viewCatalog(ctx, read)
}

// checkWrite returns the result of check. A write that commits proves leadership, so only a refusal needs a confirmed read.
func (l leader) checkWrite(ctx context.Context, check func(*catalog.Catalog) error) error {
	if l.replica.ViewCatalog(check) == nil {
		return nil
	}
	return l.viewConfirmedCatalog(ctx, check)
}

func (l leader) hasTermEnded() bool {
	term, _ := l.group.GetLeaderTerm()
	return term != l.term
}

// propose commits command and returns its outcome, or the outcome's error.
func (l leader) propose(command *catalog.Command) (catalog.Outcome, error) {
	if command.Time == 0 {
		now, err := l.readClock()
		if err != nil {
			return catalog.Outcome{}, err
		}
		command.Time = now.Latest
		if l.service.config.Directory.GetClusterVersion() >= model.ClusterVersion5 {
			command.TimeError = now.Latest - now.Earliest
		}
	}
	if err := command.SetVersion(l.service.config.Directory.GetClusterVersion()); err != nil {
		return catalog.Outcome{}, err
	}
	if needsAuditSeal(command) {
		if err := l.shard.auditSealer.beginProposal(l, command); err != nil {
			return catalog.Outcome{}, err
		}
		defer l.shard.auditSealer.endProposal()
	}
	entry := command.Encode()
	result, err := runStep(l.service, proposalStep, entry, func() (any, error) { return l.group.Propose(l.term, entry) })
	if err != nil {
		return catalog.Outcome{}, err
	}
	outcome := result.(catalog.Outcome)
	return outcome, outcome.Err
}

// proposeAttempt commits command as the given attempt of a client's write.
func (l leader) proposeAttempt(command *catalog.Command, attempt model.Attempt, idempotency *model.Idempotency) (*shardapi.WriteResponse, error) {
	command.Attempts, command.Idempotency = []model.Attempt{attempt}, idempotency
	outcome, err := l.propose(command)
	if err != nil {
		return nil, err
	}
	return &shardapi.WriteResponse{Result: outcome.Result, Index: outcome.Index, IsReplay: outcome.Repeated}, nil
}

// readRepository is getRepository for a request that the limiter charges to the repository.
func (l leader) readRepository(ctx context.Context, target *shardapi.Target) (*model.Repository, error) {
	repository, err := l.getRepository(ctx, target)
	if err != nil {
		return nil, err
	}
	return repository, limiter.Get().AdmitRequest(ctx, getAccountKey(repository), limiter.RequestCost)
}

// getRepository returns the current record of target. Each fork reads that of its parent, so it never waits.
func (l leader) getRepository(ctx context.Context, target *shardapi.Target) (repository *model.Repository, err error) {
	if err := l.checkTokenRepository(ctx, target); err != nil {
		return nil, err
	}
	err = l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		repository, err = findTarget(c, target)
		return err
	})
	if err != nil {
		return nil, err
	}
	l.service.requests.recordRequest(target)
	return repository, nil
}

// findTarget returns the live repository that target names, if its token may use it.
func findTarget(c *catalog.Catalog, target *shardapi.Target) (*model.Repository, error) {
	if err := checkTargetToken(c, target); err != nil {
		return nil, err
	}
	repository := c.FindRepository(target.Name)
	if repository == nil || repository.Phase != model.Live || !target.ID.IsZero() && target.ID != repository.State.ID {
		return nil, shardapi.NewNotFoundError(target.Name)
	}
	if !target.TokenRepo.IsZero() && target.TokenRepo != repository.State.ID {
		return nil, status.Errorf(status.Forbidden, "the token belongs to another repository than %s, which had that name earlier", target.Name)
	}
	return repository, nil
}
