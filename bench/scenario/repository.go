package scenario

import (
	"context"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/report"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
)

// repository is what a client needs to reach a repository.
type repository struct {
	name, token string
}

func (r *Run) createRepository(ctx context.Context, name string) (repository, error) {
	var created gitclient.Repository
	err := retryStep(ctx, func() (err error) {
		a := r.beginAttempt("create", name, time.Now())
		created, err = a.getAPI().CreateRepository(name)
		return a.recordResult(err)
	})
	return repository{name, created.Token}, err
}

// createBaseline creates a repository whose main branch is baseline.
func (r *Run) createBaseline(ctx context.Context, name string, baseline *workload.Baseline) (repository, error) {
	target, err := r.createRepository(ctx, name)
	if err == nil {
		_, err = r.uploadBaseline(ctx, target, mainRef, baseline)
	}
	return target, err
}

// uploadBaseline creates the ref with the given name at the tip of baseline.
func (r *Run) uploadBaseline(ctx context.Context, target repository, name string, baseline *workload.Baseline) (ownedRef, error) {
	ref := ownedRef{repository: target, name: name}
	err := retryStep(ctx, func() error { return r.pushPack(&ref, baseline.GetTip(), baseline.Pack, time.Now()) })
	return ref, err
}

func (r *Run) forkRepository(parent, name string, start time.Time) (repository, error) {
	a := r.beginAttempt("fork", name, start)
	fork, err := a.getAPI().ForkRepository(parent, name)
	return repository{name, fork.Token}, a.recordResult(err)
}

func (r *Run) forkWithRetries(ctx context.Context, parent, name string) (fork repository, err error) {
	err = retryStep(ctx, func() (err error) {
		fork, err = r.forkRepository(parent, name, time.Now())
		return err
	})
	return fork, err
}

// deleteRepository does not count towards throughput, which is defined on forks, pushes and fetches.
func (r *Run) deleteRepository(name string, start time.Time) error {
	a := r.beginAttempt("delete", name, start)
	a.IsAuxiliary = true
	return a.recordResult(a.getAPI().DeleteRepository(name))
}

// cleanUpRepository deletes a repository after the measured window.
func (r *Run) cleanUpRepository(ctx context.Context, name string) error {
	if r.SkipCleanup {
		return nil
	}
	return retryStep(ctx, func() error { return r.deleteRepository(name, time.Now()) })
}

// cloneRequest describes a single-branch clone of HEAD.
type cloneRequest struct {
	source repository
	kind   verify.CloneKind
	// forkStart is when the fork was first requested.
	forkStart time.Time
	checkRefs func(gitclient.Refs) error
}

// cloneRepository checks the advertised refs, and the pack against them.
func (r *Run) cloneRepository(request cloneRequest, start time.Time) error {
	clone := r.clones.BeginClone()
	defer clone.Close()
	fetch := gitclient.FetchRequest{Ref: "HEAD", Pack: clone}
	switch request.kind {
	case verify.ShallowClone:
		fetch.Depth = 1
	case verify.BloblessClone:
		fetch.Filter = "blob:none"
	}
	a := r.beginAttempt("clone "+string(request.kind), request.source.name, start)
	result, err := a.getRemote(request.source.token).Fetch(fetch)
	a.stopTimer()
	a.PackBytes = result.PackSize
	sinceFork := time.Since(request.forkStart)
	if err == nil {
		err = request.checkRefs(result.Refs)
	}
	if err == nil {
		err = clone.Submit(result.Tip, request.kind, result.Shallows)
	}
	if err == nil {
		r.Recorder.AddRequest(report.Request{Operation: "fork to clone", Latency: sinceFork, Outcome: report.Completed, IsAuxiliary: true})
	}
	return a.recordResult(err)
}

// listRefs passes the result of `git ls-remote` to checkRefs.
func (r *Run) listRefs(source repository, checkRefs func(gitclient.Refs) error) error {
	a := r.beginAttempt("ls-remote", source.name, time.Now())
	refs, err := a.getRemote(source.token).ListRefs()
	if err == nil {
		err = checkRefs(refs)
	}
	return a.recordResult(err)
}

// checkListedRefs is listRefs with retries.
func (r *Run) checkListedRefs(ctx context.Context, source repository, checkRefs func(gitclient.Refs) error) error {
	return retryStep(ctx, func() error { return r.listRefs(source, checkRefs) })
}

func checkRef(refs gitclient.Refs, name string, expected object.ID) error {
	if advertised := refs.Find(name); advertised != expected {
		return verify.Errorf("%s is advertised as %q, expected %q", name, advertised, expected)
	}
	return nil
}
