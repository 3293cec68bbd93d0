// Package workload sends seeded Git and REST traffic to a cluster and records every request.
//
// The load is an open loop: actions start at a fixed rate on random nodes, so a paused or
// partitioned node keeps receiving requests and does not slow the traffic to the others. A seed
// fixes the sequence of actions and their random numbers, but not their interleaving.
package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/bench/gitclient"
	"gitfleet/test/faults/history"
)

const (
	// retryTimeout bounds the repetition of one request, and so the longest tolerated outage.
	retryTimeout  = 2 * time.Minute
	retryInterval = 100 * time.Millisecond
	// permanentCount repositories are never deleted and receive half of the traffic.
	permanentCount = 6
)

// Config describes a workload.
type Config struct {
	URLs       []string
	AdminToken string
	// Seed also names the namespace, which must be empty.
	Seed             uint64
	ActionsPerSecond int
	// RetainedCount repositories get one push at the start. Faults must repair them, and only the audit reads them.
	RetainedCount int
}

// Workload is safe for concurrent use.
type Workload struct {
	config    Config
	namespace string
	startedAt time.Time
	endpoints atomic.Pointer[[]*gitclient.Endpoint]
	serial    atomic.Uint64
	commits   commitStore
	// permanent does not change after New.
	permanent []*repository
	temporary list[*repository]
	// retained repositories are audited, and receive no random action. One of them holds the registers.
	retained  list[*repository]
	registers *repository
	landing   landingTargets
	// hasAdoption is the cached result of supportsAdoption.
	hasAdoption     atomic.Bool
	firstPushRaces  list[*firstPushRace]
	lfsExpectations list[*lfsExpectation]
	// chainTip is the newest fork of the chain. Only extendChain uses it.
	chainTip *repository
	// replays repeat a completed request.
	replays    list[func(*session)]
	operations list[*history.Operation]

	// writeMutex is read-locked by each running action that may write.
	writeMutex sync.RWMutex
	// rollback is not nil during the period of a Rollback.
	rollback atomic.Pointer[Rollback]
	// restoreWindow is the time.Duration of SetRestoreWindow.
	restoreWindow atomic.Int64

	clockMutex sync.Mutex
	suspension time.Duration
}

// session is the state of one action.
type session struct {
	*Workload
	ctx    context.Context
	random *rand.Rand
}

type action struct {
	weight, maxConcurrency int
	run                    func(*session)
}

// actions ends with the feed.
var actions = []action{
	{310, 400, (*session).pushSmall},
	{20, 30, (*session).commitOverREST},
	{40, 50, (*session).pushAtomic},
	{30, 50, (*session).pushSeveralRefs},
	{30, 50, (*session).pushForced},
	{25, 30, (*session).racePushes},
	{12, 12, (*session).pushLarge},
	{1, 1, (*session).forkHugeRepository},
	{150, 400, (*session).listRefs},
	{170, 200, (*session).fetchRef},
	{90, 100, (*session).probeRelative},
	{20, 12, (*session).forkRandomRepository},
	{20, 1, (*session).extendChain},
	{75, 24, (*session).deleteExcessRepository}, // The other actions add up to 69 temporary repositories by weight.
	{25, 10, (*session).useSharedName},
	{8, 8, (*session).deleteAndRestore},
	{8, 4, (*session).collectGarbage},
	{20, 20, (*session).replayRequest},
	{4, 8, (*session).revokeToken},
	{2, 4, (*session).watchFeed},
}

// New creates the permanent repositories.
func New(ctx context.Context, config Config) (*Workload, error) {
	w := &Workload{config: config, namespace: fmt.Sprintf("faults-%d", config.Seed), startedAt: time.Now()}
	if err := w.SetURLs(config.URLs); err != nil {
		return nil, err
	}
	s := w.newSession(ctx)
	for range permanentCount {
		created, operation := s.createRepository(history.Operation{Kind: history.Create, Name: s.generateName("permanent")})
		if created == nil {
			return nil, fmt.Errorf("create a permanent repository: %s", operation)
		}
		w.permanent = append(w.permanent, created)
	}
	for range config.RetainedCount {
		created, err := s.createRetainedRepository("retained")
		if err == nil {
			err = s.requirePush(created, s.pickEndpoint(), pushOptions{refs: []int{mainRef}, fileBytes: smallFileBytes})
		}
		if err != nil {
			return nil, err
		}
	}
	if err := s.runGitAction((*session).createLandingTargets); err != nil {
		return nil, err
	}
	var err error
	w.registers, err = s.createRetainedRepository("registers")
	return w, err
}

// SetURLs replaces the nodes that receive requests.
func (w *Workload) SetURLs(urls []string) (err error) {
	endpoints := make([]*gitclient.Endpoint, len(urls))
	for index, url := range urls {
		if endpoints[index], err = gitclient.NewEndpoint(url); err != nil {
			return err
		}
	}
	w.endpoints.Store(&endpoints)
	return nil
}

// Run starts actions until ctx ends, and then waits for them.
func (w *Workload) Run(ctx context.Context) {
	groups := make([]errgroup.Group, len(actions))
	var weighted []int
	for index, action := range actions {
		groups[index].SetLimit(action.maxConcurrency)
		weighted = append(weighted, slices.Repeat([]int{index}, action.weight)...)
	}
	var loops sync.WaitGroup
	defer loops.Wait()
	for range listerCount {
		loops.Go(w.newSession(ctx).runListings)
	}
	loops.Go(func() { w.newSession(ctx).repeatGitAction((*session).pushWithGit) })
	loops.Go(func() { w.newSession(ctx).repeatGitAction((*session).loseReport) })
	loops.Go(func() { w.newSession(ctx).repeatGitAction((*session).landWithGit) })
	loops.Go(func() { w.newSession(ctx).repeatGitAction((*session).landOverREST) })
	loops.Go(func() { w.newSession(ctx).repeatGitAction((*session).raceFirstPushes) })
	loops.Go(func() { w.newSession(ctx).repeatGitAction((*session).useLFS) })
	random := rand.New(rand.NewPCG(w.config.Seed, 0))
	for ticks := time.Tick(time.Second / time.Duration(w.config.ActionsPerSecond)); ctx.Err() == nil; <-ticks {
		index := weighted[random.IntN(len(weighted))]
		s := &session{w, ctx, rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))}
		groups[index].TryGo(func() error { s.runAction(index); return nil })
	}
	for index := range groups {
		_ = groups[index].Wait() // Actions record their errors in the history.
	}
}

// runAction skips the action during BeginRollback, which need not wait for a feed.
func (s *session) runAction(index int) {
	if index < len(actions)-1 {
		if !s.writeMutex.TryRLock() {
			return
		}
		defer s.writeMutex.RUnlock()
	}
	actions[index].run(s)
}

// ListOperations returns the history so far.
func (w *Workload) ListOperations() []*history.Operation { return w.operations.copyItems() }

func (w *Workload) newSession(ctx context.Context) *session {
	return &session{w, ctx, rand.New(rand.NewPCG(w.config.Seed, w.serial.Add(1)))}
}

// getTime is monotonic, but includes suspensions of this machine, because TTLs do.
func (w *Workload) getTime() time.Duration {
	w.clockMutex.Lock()
	defer w.clockMutex.Unlock()
	now := time.Now()
	elapsed := now.Sub(w.startedAt)
	w.suspension = max(w.suspension, now.Round(0).Sub(w.startedAt)-elapsed)
	return elapsed + w.suspension
}

func (w *Workload) generateName(prefix string) string {
	return fmt.Sprintf("%s/%s-%d", w.namespace, prefix, w.serial.Add(1))
}

func (s *session) pickEndpoint() *gitclient.Endpoint {
	endpoints := *s.endpoints.Load()
	return endpoints[s.random.IntN(len(endpoints))]
}

// recordOperation ends operation. Unless it has an outcome, err determines that. A refused token always does.
func (w *Workload) recordOperation(operation history.Operation, err error) *history.Operation {
	if operation.End = w.getTime(); err != nil {
		operation.Error = err.Error()
	}
	if errors.Is(err, gitclient.ErrProtocol) {
		operation.Defect = "the response is complete but malformed"
	}
	if operation.Outcome == "" || gitclient.GetStatus(err) == http.StatusUnauthorized {
		operation.Outcome = classifyError(err)
	}
	w.operations.addItem(&operation)
	return &operation
}

func classifyError(err error) history.Outcome {
	switch status := gitclient.GetStatus(err); {
	case err == nil:
		return history.OK
	case errors.Is(err, gitclient.ErrOutcomeUnknown):
		return history.Unknown
	// A repository token is forbidden when its name belongs to a newer repository.
	case status == http.StatusNotFound || status == http.StatusForbidden:
		return history.NotFound
	case status == http.StatusConflict && strings.Contains(err.Error(), "inherits data that a forced recovery dropped"):
		return history.AncestorLost
	case status == http.StatusConflict:
		return history.NameExists
	case status == http.StatusUnauthorized:
		return history.Unauthorized
	}
	return history.Failed
}

// repeatUntilAnswered calls send until its outcome is not transient, the session ends or
// retryTimeout passes, and returns the last operation.
func (s *session) repeatUntilAnswered(send func() *history.Operation) *history.Operation {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryInterval) {
		if operation := send(); !operation.IsTransient() || s.ctx.Err() != nil || time.Now().After(deadline) {
			return operation
		}
	}
}
