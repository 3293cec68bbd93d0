package kernel

import (
	"cmp"
	"context"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
)

// Leader is a replica that believes it leads in term. The term fences its proposals, and
// it answers from its own state only in ViewConfirmedCatalog.
type Leader struct {
	*Shard
	// Context ends when the replica stops.
	Context context.Context
	Group   *multiraft.Group
	Term    uint64
	// TermReport is what the gateway of the request verifies before it uses the response.
	TermReport model.TermReport
	// Writes has the calls on whose behalf the Leader proposes.
	Writes []*WriteProgress
}

func (s *Shard) GetLeader() (Leader, error) {
	l, err := s.getLeaderOfAnyEpoch()
	if err != nil {
		return Leader{}, err
	}
	return l, l.EnterEpoch()
}

// getLeaderOfAnyEpoch does not block. The caller calls EnterEpoch before it uses the result.
func (s *Shard) getLeaderOfAnyEpoch() (Leader, error) {
	group, err := s.Replica.GetGroup()
	if err != nil {
		return Leader{}, err
	}
	term, err := group.GetLeaderTerm()
	if err != nil {
		return Leader{}, err
	}
	return Leader{Shard: s, Context: s.Replica.Context(), Group: group, Term: term}, nil
}

// ViewConfirmedCatalog calls read with a state that contains every write acknowledged before the call.
func (l Leader) ViewConfirmedCatalog(ctx context.Context, read func(*catalog.Catalog) error) error {
	_, err := runStep(l.Config, confirmationStep, nil, func() (uint64, error) { return l.Group.ConfirmWithTermReport(ctx, l.TermReport) })
	if err != nil {
		return err
	}
	return l.ViewCatalog(ctx, read)
}

// CheckWrite returns the result of check. A write that commits proves leadership, so only a refusal needs a confirmed read.
func (l Leader) CheckWrite(ctx context.Context, check func(*catalog.Catalog) error) error {
	if l.Replica.ViewCatalog(check) == nil {
		return nil
	}
	return l.ViewConfirmedCatalog(ctx, check)
}

func (l Leader) HasTermEnded() bool {
	term, _ := l.Group.GetLeaderTerm()
	return term != l.Term
}

// Propose commits command and returns its outcome, or the outcome's error.
func (l Leader) Propose(command *catalog.Command) (catalog.Outcome, error) {
	if l.node.ProposeWithEvents != nil && command.MayAddEvents() {
		return l.node.ProposeWithEvents(l, command)
	}
	return l.CommitCommand(command)
}

// CommitCommand is Propose without Node.ProposeWithEvents.
func (l Leader) CommitCommand(command *catalog.Command) (catalog.Outcome, error) {
	if command.Time == 0 {
		now, err := l.ReadClock()
		if err != nil {
			return catalog.Outcome{}, err
		}
		command.Time = now.Latest
		command.TimeError = now.Latest - now.Earliest
	}
	if err := command.SetVersion(l.Config.Directory.GetClusterVersion()); err != nil {
		return catalog.Outcome{}, err
	}
	if needsAuditSeal(command) {
		if err := l.auditSealer.beginProposal(l, command); err != nil {
			return catalog.Outcome{}, err
		}
		defer l.auditSealer.endProposal()
	}
	entry := command.Encode()
	result, err := runStep(l.Config, ProposalStep, entry, func() (any, error) { return l.Group.Propose(l.Term, entry) })
	outcome, _ := result.(catalog.Outcome) // It is nil after an error.
	l.recordProposal(command, &outcome, err)
	return outcome, cmp.Or(err, outcome.Err)
}

// ProposeAttempt commits command as the given attempt of a client's write.
func (l Leader) ProposeAttempt(command *catalog.Command, attempt model.Attempt, idempotency *model.Idempotency) (*shardapi.WriteResponse, error) {
	command.Attempts, command.Idempotency = []model.Attempt{attempt}, idempotency
	outcome, err := l.Propose(command)
	if err != nil {
		return nil, err
	}
	return &shardapi.WriteResponse{Result: outcome.Result, Index: outcome.Index, IsReplay: outcome.Repeated}, nil
}

// ReadRepository is GetRepository for a request that the limiter charges to the repository.
func (l Leader) ReadRepository(ctx context.Context, target *shardapi.Target) (*model.Repository, error) {
	repository, err := l.GetRepository(ctx, target)
	if err != nil {
		return nil, err
	}
	return repository, limiter.Get().AdmitRequest(ctx, GetAccountKey(repository), limiter.RequestCost)
}

// GetRepository returns the current record of target. Each fork reads that of its parent, so it never waits.
func (l Leader) GetRepository(ctx context.Context, target *shardapi.Target) (repository *model.Repository, err error) {
	if err := l.CheckTokenRepository(ctx, target); err != nil {
		return nil, err
	}
	err = l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		repository, err = FindTarget(c, target)
		return err
	})
	if err != nil {
		return nil, err
	}
	l.RecordRequest(target)
	return repository, nil
}

// FindTarget returns the live repository that target names, if its token may use it.
func FindTarget(c *catalog.Catalog, target *shardapi.Target) (*model.Repository, error) {
	if err := CheckTargetToken(c, target); err != nil {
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

// ViewCatalog calls read with the applied state. It ends an inline call before it waits for a lock or the disk.
func (l Leader) ViewCatalog(ctx context.Context, read func(*catalog.Catalog) error) error {
	return l.Replica.ViewCatalogWithHook(func() { transport.EndInline(ctx) }, read)
}

// GetAccountKey returns the key under which the limiter charges the work on repository.
func GetAccountKey(repository *model.Repository) scheduler.Key {
	state := repository.GetActorState()
	return state.GetFamilyKey()
}

func (l Leader) CheckPushAllowed(repository *model.Repository, minFreeBytes int64) error {
	if err := catalog.CheckWritable(repository); err != nil {
		return err
	}
	return l.Config.Disk.CheckOwnerSpace(minFreeBytes)
}

// FindRestorableTarget returns the deleted repository whose restore window a purge ends, or nil.
func FindRestorableTarget(c *catalog.Catalog, call *shardapi.ChangeCall) *model.Repository {
	last := c.FindRestorable(call.Target.Name)
	if last == nil || call.Target.ID.IsZero() {
		return last
	}
	if !call.PurgesDeletedID {
		return nil // A namespace deletion names ids, and keeps the windows of earlier deletions.
	}
	for _, repository := range c.ListRestorableUpTo(last) {
		if repository.State.ID == call.Target.ID {
			return repository
		}
	}
	return nil
}
