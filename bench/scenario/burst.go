package scenario

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
)

// Burst forks one parent many times and clones every fork, while the parent receives pushes.
// There is no warm-up, so the servers' caches are cold.
type Burst struct {
	// Parent is an existing repository whose HEAD does not move. If it is empty, one of Shape is generated.
	Parent      string
	Shape       workload.Shape
	ForkCount   int
	ClientCount int
	CloneKind   verify.CloneKind
	// PushRate is the number of pushes to the parent per second.
	PushRate float64
	// PushToHead sends them to the cloned branch of a generated parent, so that each push
	// changes the clones. Otherwise they go to a branch with unrelated history.
	PushToHead bool
}

// sideBranchShape is the content of the branch with unrelated history.
var sideBranchShape = workload.Shape{FileCount: 48, CommitCount: 1}

type burstRun struct {
	*Burst
	run *Run
	// ref, branch and history describe the pushed branch of the parent.
	ref     ownedRef
	branch  *workload.Branch
	history *refHistory
	// initialHead is the parent's HEAD before the burst.
	initialHead object.ID
}

// Execute implements Scenario.
func (s *Burst) Execute(ctx context.Context, run *Run) error {
	if kinds := []verify.CloneKind{verify.ShallowClone, verify.BloblessClone, verify.FullClone}; !slices.Contains(kinds, s.CloneKind) {
		return fmt.Errorf("clone kind %q is not one of %v", s.CloneKind, kinds)
	}
	if s.PushToHead && s.Parent != "" {
		return fmt.Errorf("cannot push to HEAD of the existing parent %q", s.Parent)
	}
	r := &burstRun{Burst: s, run: run}
	if err := r.prepareParent(ctx); err != nil {
		return err
	}
	if err := r.measureBurst(ctx, r.forkAndClone); err != nil {
		return err
	}
	err := runTasks(ctx, s.ForkCount, s.ClientCount, func(ctx context.Context, index int) error {
		return run.cleanUpRepository(ctx, run.formatName("fork-%d", index))
	})
	if err != nil || s.Parent != "" {
		return err
	}
	return run.cleanUpRepository(ctx, r.ref.repository.name)
}

func (r *burstRun) prepareParent(ctx context.Context) (err error) {
	var baseline *workload.Baseline
	parent := repository{r.Parent, r.run.Deployment.AdminToken}
	if r.Parent == "" {
		baseline = workload.NewBaseline(r.run.Seed, r.Shape)
		r.initialHead = baseline.GetTip()
		parent, err = r.run.createBaseline(ctx, r.run.formatName("baseline"), baseline)
	} else {
		r.initialHead, err = r.run.readHead(parent)
	}
	r.ref = ownedRef{repository: parent, name: mainRef, acknowledged: r.initialHead}
	if err == nil && !r.PushToHead {
		baseline = workload.NewBaseline(^r.run.Seed, sideBranchShape)
		r.ref, err = r.run.uploadBaseline(ctx, parent, "refs/heads/"+r.run.namespace, baseline)
	}
	if err == nil {
		r.branch, r.history = baseline.NewBranch(r.run.Seed), newRefHistory(baseline.GetTip())
	}
	return err
}

// readHead is not recorded: a parent that does not exist is the user's error, not a wrong answer.
func (r *Run) readHead(source repository) (object.ID, error) {
	refs, err := gitclient.Remote{Endpoint: r.Deployment.PickNode().Endpoint, Name: source.name, Token: source.token}.ListRefs()
	if head := refs.Find("HEAD"); err == nil && !head.IsZero() {
		return head, nil
	}
	return object.ID{}, errors.Join(fmt.Errorf("cannot read HEAD of %q", source.name), err)
}

// measureBurst runs useFork for each fork as the measured window, while the parent receives pushes.
func (r *burstRun) measureBurst(ctx context.Context, useFork func(ctx context.Context, index int) error) error {
	// The pusher shares this process with the clients. Without a thread for each, or while their
	// buffers grow, its latency includes seconds of waiting for the generator's own scheduler.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + r.ClientCount))
	r.run.clones.AllocateBuffers(r.ClientCount)
	if err := r.run.waitForStart(ctx); err != nil {
		return err
	}
	return r.run.measureWindow(func() error {
		return r.pushDuring(ctx, func(ctx context.Context) error { return runTasks(ctx, r.ForkCount, r.ClientCount, useFork) })
	})
}

// pushDuring pushes to the parent for as long as task runs.
func (r *burstRun) pushDuring(ctx context.Context, task func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	pushContext, stopPushes := context.WithCancel(ctx)
	defer stopPushes()
	if r.PushRate > 0 {
		group.Go(func() error { return r.pushToParent(pushContext) })
	}
	group.Go(func() error {
		defer stopPushes()
		return task(ctx)
	})
	return group.Wait()
}

// pushToParent pushes on a fixed schedule until ctx ends. Latency counts from the scheduled time.
func (r *burstRun) pushToParent(ctx context.Context) error {
	period := time.Duration(float64(time.Second) / r.PushRate)
	for next := time.Now(); sleepUntil(ctx, next) == nil; next = next.Add(period) {
		change := r.branch.PrepareChange(1)
		r.history.beginPush(change.Old, change.New)
		result := r.run.pushPack(&r.ref, change.New, change.Pack, next)
		if result == nil {
			r.branch.AcceptChange(change)
		}
		if err := r.history.endPush(change.New, result); err != nil {
			return err
		}
	}
	return nil
}

func (r *burstRun) forkAndClone(ctx context.Context, index int) error {
	request, err := r.createFork(ctx, index, time.Now())
	if err != nil {
		return err
	}
	return retryStep(ctx, func() error { return r.run.cloneRepository(request, time.Now()) })
}

// createFork returns the request that clones the new fork. Latency counts from start.
func (r *burstRun) createFork(ctx context.Context, index int, start time.Time) (cloneRequest, error) {
	minHeight := r.history.getHeight()
	var fork repository
	err := retryStep(ctx, func() (err error) {
		fork, err = r.run.forkRepository(r.ref.repository.name, r.run.formatName("fork-%d", index), start)
		return err
	})
	// The parent's single writer has at most one push in flight.
	maxHeight := r.history.getHeight() + 1
	checkRefs := func(refs gitclient.Refs) error {
		pushed, expectedHead := refs.Find(r.ref.name), r.initialHead
		if r.PushToHead {
			expectedHead = pushed
		}
		return errors.Join(r.history.checkRead(pushed, minHeight, maxHeight), checkRef(refs, "HEAD", expectedHead))
	}
	return cloneRequest{fork, r.CloneKind, start, checkRefs}, err
}
