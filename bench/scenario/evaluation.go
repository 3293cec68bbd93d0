package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/history"
	"gitfleet/bench/verify"
	"gitfleet/internal/git/object"
)

// Evaluation measures forks, clones, fetches and pushes on the history of a real repository.
type Evaluation struct {
	// RepositoryPath is a local repository. The history of its HEAD is the baseline.
	RepositoryPath string
	// Cases selects from ListEvaluationCases.
	Cases []string
	// SampleCount is the number of times that an operation is timed alone.
	SampleCount int
	// AdvertisedForkCount is the number of forks of the ls-remote and clone-flood cases.
	AdvertisedForkCount int
	// CloneKinds selects the sessions of the session case from ListCloneKinds.
	CloneKinds []string
	// RoundCount is the length of each session of the session case, and DiffForkCount the number of forks of the sparse-diff case.
	RoundCount, DiffForkCount int
	// IdleDuration precedes the pushes of the idle-push case.
	IdleDuration time.Duration
	// BaselinePushCount pushes carry the baseline, and ComparedPushCount its copy in the many-pushes case.
	BaselinePushCount, ComparedPushCount int
	// The batch case has ForkCount forks at CommitCount commits, and PushRate pushes to the parent a second.
	ForkCount, CommitCount, ClientCount int
	PushRate                            float64
}

// evaluationCases share one baseline and one report. The cases that push to the baseline are last.
var evaluationCases = []struct {
	name string
	run  func(*evaluationRun, context.Context) error
}{
	{"session", (*evaluationRun).runSessions},
	{"sparse-diff", (*evaluationRun).diffInSparseClones},
	{"old-commit", (*evaluationRun).cloneOldCommits},
	{"ls-remote", (*evaluationRun).listRefsOfForks},
	{"clone-flood", (*evaluationRun).cloneAllAtOnce},
	{"incremental", (*evaluationRun).fetchIncrements},
	{"many-pushes", (*evaluationRun).cloneAfterManyPushes},
	{"old-objects", (*evaluationRun).fetchOldObjects},
	{"moving-parent", (*evaluationRun).cloneMovingParent},
	{"idle-push", (*evaluationRun).pushAfterIdling},
}

// batchCase has a baseline of its own, so that its caches are cold, and a report of its own.
const batchCase = "batch"

// ListEvaluationCases returns the names of the cases in the order in which they run.
func ListEvaluationCases() (names []string) {
	for _, listed := range evaluationCases {
		names = append(names, listed.name)
	}
	return append(names, batchCase)
}

type evaluationRun struct {
	*Evaluation
	run     *Run
	history *history.History
	random  *rand.Rand
	// directory holds history and the clients' repositories.
	directory string
	baseline  repository
	// names lists the repositories to delete.
	names []string
}

// Execute implements Scenario.
func (s *Evaluation) Execute(ctx context.Context, run *Run) (err error) {
	known := ListEvaluationCases()
	if len(s.Cases) == 0 || slices.ContainsFunc(s.Cases, func(name string) bool { return !slices.Contains(known, name) }) {
		return fmt.Errorf("cases %q are not a selection from %q", s.Cases, known)
	}
	r := &evaluationRun{Evaluation: s, run: run, random: rand.New(rand.NewPCG(run.Seed, 0))}
	if r.directory, err = os.MkdirTemp("", "bench-evaluation-"); err != nil {
		return err
	}
	defer os.RemoveAll(r.directory)
	if r.history, err = history.Open(s.RepositoryPath, filepath.Join(r.directory, "history.git")); err != nil {
		return err
	}
	hasSharedCases := slices.ContainsFunc(s.Cases, func(name string) bool { return name != batchCase })
	if hasSharedCases {
		err = r.runSharedCases(ctx)
	}
	if err == nil && slices.Contains(s.Cases, batchCase) {
		if hasSharedCases {
			run.startNextReport(batchCase)
		}
		err = r.runBatch(ctx)
	}
	if err != nil {
		return err
	}
	return runTasks(ctx, len(r.names), s.ClientCount, func(ctx context.Context, index int) error { return run.cleanUpRepository(ctx, r.names[index]) })
}

func (r *evaluationRun) runSharedCases(ctx context.Context) (err error) {
	if r.baseline, err = r.importHistory(ctx, r.BaselinePushCount); err != nil {
		return err
	}
	return r.run.measureWindow(func() error {
		for _, listed := range evaluationCases {
			if !slices.Contains(r.Cases, listed.name) {
				continue
			}
			r.run.labelPrefix = listed.name + ": "
			if err := listed.run(r, ctx); err != nil {
				return fmt.Errorf("case %s: %w", listed.name, err)
			}
		}
		r.run.labelPrefix = ""
		return nil
	})
}

// allocateNames returns count new repository names.
func (r *evaluationRun) allocateNames(count int) []string {
	for range count {
		r.names = append(r.names, r.run.formatName("repository-%d", len(r.names)))
	}
	return r.names[len(r.names)-count:]
}

// importHistory creates a repository and has git send the history to it in pushCount pushes.
func (r *evaluationRun) importHistory(ctx context.Context, pushCount int) (repository, error) {
	created, err := r.run.createRepository(ctx, r.allocateNames(1)[0])
	if err != nil {
		return created, err
	}
	for _, commit := range r.history.SpreadCommits(pushCount) {
		a := r.run.beginAttempt("import", created.name, time.Now())
		if err := a.recordResult(a.runGit(r.history.Directory, nil, "push", placeholderURL, commit.String()+":"+mainRef)); err != nil {
			return created, err
		}
	}
	return created, nil
}

// forkAt creates the fork with the given name. Its main branch must be at expectedTip.
func (r *evaluationRun) forkAt(parent repository, request gitclient.ForkRequest, expectedTip object.ID) (*ownedRef, error) {
	a := r.run.beginAttempt("fork", request.Name, time.Now())
	fork, err := a.getAPI().ForkWithOptions(parent.name, request)
	ref := &ownedRef{repository: repository{request.Name, fork.Token}, name: mainRef, acknowledged: expectedTip, shallows: []object.ID{expectedTip}}
	return ref, a.recordResult(err)
}

func (r *evaluationRun) forkAtCommit(name string, commit object.ID) (*ownedRef, error) {
	return r.forkAt(r.baseline, gitclient.ForkRequest{Name: name, Commit: commit.String()}, commit)
}

// checkOnlyRef requires that ref, and HEAD at the same commit, are all that is advertised.
func (o *ownedRef) checkOnlyRef(refs gitclient.Refs) error {
	for _, advertised := range refs {
		if advertised.Name != "HEAD" && advertised.Name != o.name || advertised.ID != o.acknowledged {
			return verify.Errorf("%s is advertised as %s, expected only %s at %s", advertised.Name, advertised.ID, o.name, o.acknowledged)
		}
	}
	return o.checkRefs(refs)
}

func (r *evaluationRun) cloneShallow(ref *ownedRef, forkStart time.Time) error {
	return r.run.cloneRepository(cloneRequest{ref.repository, verify.ShallowClone, forkStart, ref.checkOnlyRef}, time.Now())
}

// timeSteps records requests that run alone, and the servers' CPU time meanwhile, as one operation.
func (r *evaluationRun) timeSteps(operation string, runSteps func() error) error {
	return r.run.timeOperation(operation, "", func(a *attempt) error {
		a.IsAuxiliary = true
		return runSteps()
	})
}
