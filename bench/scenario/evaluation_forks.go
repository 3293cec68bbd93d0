package scenario

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/history"
	"gitfleet/bench/stockgit"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
)

// forkAndClone is one timed fork of the baseline and its depth-1 clone.
func (r *evaluationRun) forkAndClone(operation string, request gitclient.ForkRequest, expectedTip object.ID) error {
	request.Name = r.allocateNames(1)[0]
	return r.timeSteps(operation, func() error {
		start := time.Now()
		ref, err := r.forkAt(r.baseline, request, expectedTip)
		if err != nil {
			return err
		}
		return r.cloneShallow(ref, start)
	})
}

func (r *evaluationRun) cloneOldCommits(context.Context) error {
	for _, commit := range r.history.SampleCommits(r.SampleCount, r.random) {
		if err := r.forkAndClone("fork and clone", gitclient.ForkRequest{Commit: commit.String()}, commit); err != nil {
			return err
		}
	}
	return nil
}

// listRefsOfForks creates forks at distinct commits and then lists the refs of all of them at once.
// A refused or failed request is reported and not repeated.
func (r *evaluationRun) listRefsOfForks(ctx context.Context) error {
	return r.timeSteps("all forks and listings", func() error {
		forks, err := r.forkAtDistinctCommits(ctx, r.AdvertisedForkCount)
		if err != nil {
			return err
		}
		return runTasks(ctx, len(forks), len(forks), func(_ context.Context, index int) error {
			_ = r.run.listRefs(forks[index].repository, forks[index].checkOnlyRef)
			return nil
		})
	})
}

// cloneAllAtOnce starts blobless clones of forks at distinct commits together, and meanwhile clones further
// forks at depth 1, one after another. A refused or failed clone is reported and not repeated.
func (r *evaluationRun) cloneAllAtOnce(ctx context.Context) error {
	forks, err := r.forkAtDistinctCommits(ctx, r.AdvertisedForkCount+r.SampleCount)
	if err != nil {
		return err
	}
	shallow, blobless := forks[:r.SampleCount], forks[r.SampleCount:]
	var clones sync.WaitGroup
	defer clones.Wait()
	for _, fork := range blobless {
		clones.Go(func() {
			_ = r.run.cloneRepository(cloneRequest{fork.repository, verify.BloblessClone, time.Now(), fork.checkOnlyRef}, time.Now())
		})
	}
	for _, fork := range shallow {
		if err := sleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return err
		}
		_ = r.cloneShallow(fork, time.Now())
	}
	return nil
}

func (r *evaluationRun) forkAtDistinctCommits(ctx context.Context, count int) ([]*ownedRef, error) {
	commits := r.history.SampleCommits(count, r.random)
	names, forks := r.allocateNames(len(commits)), make([]*ownedRef, len(commits))
	return forks, runTasks(ctx, len(forks), r.ClientCount, func(_ context.Context, index int) (err error) {
		forks[index], err = r.forkAtCommit(names[index], commits[index])
		return err
	})
}

// cloneMovingParent alternates forks of one branch and whole forks, each after a push to the parent.
func (r *evaluationRun) cloneMovingParent(context.Context) error {
	parent := &ownedRef{repository: r.baseline, name: mainRef, acknowledged: r.history.GetAncestor(0)}
	// Otherwise the first kind of fork would pay for what both kinds share.
	if err := r.forkAndClone("first fork and clone", gitclient.ForkRequest{}, parent.acknowledged); err != nil {
		return err
	}
	for sample := range 2 * r.SampleCount {
		change, err := r.history.NewChange(parent.acknowledged, r.random.Uint64())
		if err == nil {
			err = r.run.pushPack(parent, change.Commit, change.Pack, time.Now())
		}
		if err != nil {
			return err
		}
		operation, request := "fork of main and clone", gitclient.ForkRequest{Ref: "main"}
		if sample%2 == 1 {
			operation, request = "whole fork and clone", gitclient.ForkRequest{}
		}
		if err := r.forkAndClone(operation, request, change.Commit); err != nil {
			return err
		}
	}
	return nil
}

// pushAfterIdling pushes one commit to each of several cloned forks after the servers have been idle.
func (r *evaluationRun) pushAfterIdling(ctx context.Context) (err error) {
	commits := r.history.SampleCommits(r.SampleCount, r.random)
	forks, changes := make([]*ownedRef, len(commits)), make([]*history.Change, len(commits))
	for index, name := range r.allocateNames(len(commits)) {
		if forks[index], err = r.forkAtCommit(name, commits[index]); err != nil {
			return err
		}
		changes[index], err = r.history.NewChange(commits[index], r.random.Uint64())
		if err = errors.Join(err, r.cloneShallow(forks[index], time.Now())); err != nil {
			return err
		}
	}
	if err := sleepUntil(ctx, time.Now().Add(r.IdleDuration)); err != nil {
		return err
	}
	operation := "first push" // It also opens the baseline, which the others may find open.
	for index, change := range changes {
		if err := r.timeSteps(operation, func() error { return r.run.pushPack(forks[index], change.Commit, change.Pack, time.Now()) }); err != nil {
			return err
		}
		operation = "push to another fork"
	}
	return runTasks(ctx, len(forks), 1, func(_ context.Context, index int) error { return r.cloneShallow(forks[index], time.Now()) })
}

// fetchOldObjects fetches by id, from a new fork each time, the root tree of a much older commit.
func (r *evaluationRun) fetchOldObjects(context.Context) error {
	operation := "first fetch by id"
	for _, commit := range r.history.SampleCommits(r.SampleCount, r.random) {
		older := r.history.Commits[r.random.IntN(len(r.history.Commits)/2+1)]
		text, err := stockgit.Run(r.history.Directory, nil, "rev-parse", older.String()+"^{tree}")
		tree, parseErr := object.SHA1.ParseID([]byte(text))
		fork, forkErr := r.forkAtCommit(r.allocateNames(1)[0], commit)
		if err := errors.Join(err, parseErr, forkErr); err != nil {
			return err
		}
		if err := r.run.timeOperation(operation, fork.repository.name, func(a *attempt) error { return fetchTree(a, fork.repository, tree) }); err != nil {
			return err
		}
		operation = "fetch by id from another fork"
	}
	return nil
}

func fetchTree(a *attempt, source repository, tree object.ID) error {
	var pack bytes.Buffer
	if _, err := a.getRemote(source.token).Fetch(gitclient.FetchRequest{Wants: []object.ID{tree}, Filter: "tree:0", Pack: &pack}); err != nil {
		return err
	}
	objects, err := verify.DecodePack(pack.Bytes(), func(object.ID) (workload.Object, bool) { return workload.Object{}, false })
	if _, found := objects[tree]; err != nil || !found {
		return verify.Errorf("the pack lacks tree %s: %v", tree, err)
	}
	return nil
}

// runBatch forks at many commits, and clones and pushes to each fork, while the parent receives pushes.
func (r *evaluationRun) runBatch(ctx context.Context) (err error) {
	commits := r.history.SampleCommits(r.CommitCount, r.random)
	changes := make([]*history.Change, len(commits))
	err = runTasks(ctx, len(commits), runtime.GOMAXPROCS(0), func(_ context.Context, index int) (err error) {
		changes[index], err = r.history.NewChange(commits[index], workload.DeriveSeed(r.run.Seed, uint64(index)))
		return err
	})
	if err != nil {
		return err
	}
	if r.baseline, err = r.importHistory(ctx, r.BaselinePushCount); err != nil {
		return err
	}
	burst := &burstRun{Burst: &Burst{Parent: r.baseline.name, ForkCount: r.ForkCount, ClientCount: r.ClientCount, PushRate: r.PushRate}, run: r.run}
	if err := burst.prepareParent(ctx); err != nil {
		return err
	}
	burst.ref.labelSuffix = " to the parent"
	names, forks := r.allocateNames(r.ForkCount), make([]*ownedRef, r.ForkCount)
	r.run.clones.DeferVerification()
	err = burst.measureBurst(ctx, func(ctx context.Context, index int) (err error) {
		forks[index], err = r.runTrial(ctx, names[index], commits[index%len(commits)], changes[index%len(commits)])
		return err
	})
	if err != nil {
		return err
	}
	return runTasks(ctx, len(forks), r.ClientCount, func(ctx context.Context, index int) error {
		return r.run.checkListedRefs(ctx, forks[index].repository, forks[index].checkOnlyRef)
	})
}

// runTrial forks at commit, clones the fork and pushes change to it.
func (r *evaluationRun) runTrial(ctx context.Context, name string, commit object.ID, change *history.Change) (fork *ownedRef, err error) {
	start := time.Now()
	err = retryStep(ctx, func() (err error) {
		fork, err = r.forkAtCommit(name, commit)
		return err
	})
	if err == nil {
		err = retryStep(ctx, func() error { return r.cloneShallow(fork, start) })
	}
	if err == nil {
		err = retryStep(ctx, func() error { return r.run.pushPack(fork, change.Commit, change.Pack, time.Now()) })
	}
	return fork, err
}
