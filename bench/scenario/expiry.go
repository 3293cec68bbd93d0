package scenario

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
)

// expiryPollInterval separates the reads of a repository that is due to expire.
const expiryPollInterval = time.Second

// Expiry is the load of agents that never clean up. Each forks a baseline, pushes, forks its
// own fork, pushes there, and leaves that pair of repositories to expire. Baselines expire too.
type Expiry struct {
	Shape workload.Shape
	// BaselinePeriod is the time for which new pairs fork the same baseline.
	BaselinePeriod   time.Duration
	PairsPerBaseline int
	// MaxTTL is the longest TTL; the shortest is a quarter of it.
	MaxTTL time.Duration
}

// RunUntilCanceled applies the load beside another scenario of run, until ctx ends.
func (s *Expiry) RunUntilCanceled(ctx context.Context, run *Run) error {
	run = run.withLabel("expiry")
	baseline := workload.NewBaseline(run.Seed, s.Shape)
	err := startPeriodically(ctx, math.MaxInt, s.BaselinePeriod, func(ctx context.Context, index int) error {
		return s.runGeneration(ctx, run, run.formatName("expiring-%d", index), baseline)
	})
	if ctx.Err() != nil {
		return nil // The cancellation interrupted retries. Wrong answers are in the report.
	}
	return err
}

// startPeriodically starts taskCount tasks, one per period, and waits for them or for the first error.
func startPeriodically(ctx context.Context, taskCount int, period time.Duration, task func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	for index, next := 0, time.Now(); index < taskCount && sleepUntil(groupContext, next) == nil; index++ {
		group.Go(func() error { return task(groupContext, index) })
		next = next.Add(period)
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// runGeneration creates a baseline and its pairs, and returns once all of them have expired.
func (s *Expiry) runGeneration(ctx context.Context, run *Run, name string, baseline *workload.Baseline) error {
	if _, err := run.createBaseline(ctx, name, baseline); err != nil {
		return err
	}
	err := startPeriodically(ctx, s.PairsPerBaseline, s.BaselinePeriod/time.Duration(s.PairsPerBaseline), func(ctx context.Context, index int) error {
		return s.runPair(ctx, run, name, index, baseline.NewBranch(rand.Uint64()))
	})
	if err != nil {
		return err
	}
	return run.expireRepository(ctx, name, s.drawTTL())
}

// runPair draws the two TTLs independently, so either of parent and fork may expire first.
func (s *Expiry) runPair(ctx context.Context, run *Run, parent string, index int, branch *workload.Branch) (err error) {
	names := []string{fmt.Sprintf("%s-%d", parent, index), fmt.Sprintf("%s-%d-fork", parent, index)}
	a := agent{branch: branch, ref: ownedRef{repository: repository{name: parent}, name: mainRef, acknowledged: branch.GetTip()}}
	for _, name := range names {
		if a.ref.repository, err = run.forkWithRetries(ctx, a.ref.repository.name, name); err != nil {
			return err
		}
		if err := retryStep(ctx, func() error { return a.pushCommits(run, 1, time.Now()) }); err != nil {
			return err
		}
	}
	if err := retryStep(ctx, func() error { return a.fetchCommits(run, "fetch", len(names), time.Now()) }); err != nil {
		return err
	}
	return runTasks(ctx, len(names), len(names), func(ctx context.Context, index int) error {
		return run.expireRepository(ctx, names[index], s.drawTTL())
	})
}

func (s *Expiry) drawTTL() time.Duration {
	return max((s.MaxTTL - rand.N(s.MaxTTL*3/4)).Round(time.Second), time.Second)
}

// expireRepository sets a TTL and checks that the repository disappears, but not before its time.
func (r *Run) expireRepository(ctx context.Context, name string, ttl time.Duration) error {
	earliest := time.Now().Add(ttl).Truncate(time.Millisecond)
	err := retryStep(ctx, func() error {
		a := r.beginAttempt("set TTL", name, time.Now())
		a.IsAuxiliary = true
		_, err := a.getAPI().Call(http.MethodPatch, "/v1/repos/"+name, map[string]int{"ttl_seconds": int(ttl.Seconds())})
		return a.recordResult(acceptExpiry(err, earliest)) // An unanswered attempt may have set the TTL.
	})
	if err != nil {
		return err
	}
	deadline := time.Now().Add(ttl + retryTimeout)
	// The first read precedes the expiry, so that an early one is noticed.
	for next := earliest.Add(-expiryPollInterval / 2); sleepUntil(ctx, next) == nil; next = time.Now().Add(expiryPollInterval) {
		a := r.beginAttempt("get", name, time.Now())
		a.IsAuxiliary = true
		_, err := a.getAPI().GetRepository(name)
		if err == nil && next.After(deadline) {
			err = verify.Errorf("the repository exists more than %v after its TTL of %v", retryTimeout, ttl)
		}
		if result := a.recordResult(acceptExpiry(err, earliest)); gitclient.GetStatus(err) == http.StatusNotFound || next.After(deadline) {
			return result
		}
	}
	return ctx.Err()
}

// acceptExpiry returns nil for a 404 that arrived at earliest or later, and otherwise err.
func acceptExpiry(err error, earliest time.Time) error {
	if gitclient.GetStatus(err) == http.StatusNotFound && !time.Now().Before(earliest) {
		return nil
	}
	return err
}
