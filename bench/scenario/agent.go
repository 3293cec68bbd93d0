package scenario

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
)

// step is one operation of a session.
//
// A session has one writer and two readers, all clones of the same fork. One reader fetches
// after every push and the other after every third. All other fetches find nothing.
type step uint8

const (
	stepFork step = iota
	stepClone
	stepPush
	stepFetchNothing
	stepFetchLastCommit
	stepFetchRound
	stepDelete
)

const (
	roundCount     = 18
	pushesPerRound = 3
)

// sessionSteps are a fork, a clone, 54 pushes, 72 fetches of new commits, 71 of nothing, and a delete.
var sessionSteps = func() []step {
	round := slices.Repeat([]step{stepPush, stepFetchLastCommit, stepFetchNothing}, pushesPerRound)
	round = append(round, stepFetchRound, stepFetchNothing)
	steps := append([]step{stepFork, stepClone}, slices.Repeat(round, roundCount)...)
	steps[len(steps)-1] = stepDelete
	return steps
}()

// agent is the client side of one session. It takes about 2 KB.
type agent struct {
	parent    string
	cloneKind verify.CloneKind
	branch    *workload.Branch
	ref       ownedRef
	// stepIndex is the next of sessionSteps. A step is repeated until it succeeds.
	stepIndex int
	forkStart time.Time
	// fingerprints has those of each push of the current round, oldest first.
	fingerprints [pushesPerRound][]verify.Fingerprint
}

func (a *agent) isFinished() bool { return a.stepIndex == len(sessionSteps) }

// runStep runs the next step. A fork is followed by its clone at once.
func (a *agent) runStep(run *Run, start time.Time) (err error) {
	current := sessionSteps[a.stepIndex]
	switch current {
	case stepFork:
		if a.forkStart.IsZero() {
			a.forkStart = start
		}
		a.ref.repository, err = run.forkRepository(a.parent, a.ref.repository.name, start)
	case stepClone:
		err = run.cloneRepository(cloneRequest{a.ref.repository, a.cloneKind, a.forkStart, a.checkClonedRefs}, start)
	case stepPush:
		err = a.pushCommits(run, 1, start)
	case stepFetchNothing:
		err = a.fetchCommits(run, "fetch nothing", 0, start)
	case stepFetchLastCommit:
		err = a.fetchCommits(run, "fetch", 1, start)
	case stepFetchRound:
		err = a.fetchCommits(run, "fetch", pushesPerRound, start)
	case stepDelete:
		err = run.deleteRepository(a.ref.repository.name, start)
	}
	if err != nil {
		return err
	}
	if a.stepIndex++; current == stepFork {
		return a.runStep(run, time.Now())
	}
	return nil
}

func (a *agent) checkClonedRefs(refs gitclient.Refs) error {
	return errors.Join(a.ref.checkRefs(refs), checkRef(refs, "HEAD", a.ref.acknowledged))
}

func (a *agent) pushCommits(run *Run, commitCount int, start time.Time) error {
	index := a.branch.CountCommits() % pushesPerRound
	change, err := run.pushCommits(&a.ref, a.branch, commitCount, start)
	if err == nil && commitCount == 1 {
		a.fingerprints[index] = verify.ComputeFingerprints(change)
	}
	return err
}

// listFingerprints returns those of the last commitCount commits, or nil if a batched push hid some.
func (a *agent) listFingerprints(commitCount int) (all []verify.Fingerprint) {
	for number := a.branch.CountCommits() - commitCount; number < a.branch.CountCommits(); number++ {
		if a.fingerprints[number%pushesPerRound] == nil {
			return nil
		}
		all = append(all, a.fingerprints[number%pushesPerRound]...)
	}
	return all
}

var packBufferPool = sync.Pool{New: func() any { return &bytes.Buffer{} }}

// fetchCommits fetches into a clone that lacks the last missingCount commits.
func (a *agent) fetchCommits(run *Run, operation string, missingCount int, start time.Time) error {
	pack := packBufferPool.Get().(*bytes.Buffer)
	defer packBufferPool.Put(pack)
	pack.Reset()
	haveCount := a.branch.CountCommits() - missingCount
	haves := a.branch.ListHistory(haveCount, gitclient.MaxHaves, a.cloneKind == verify.ShallowClone)
	fetch := run.beginAttempt(operation, a.ref.repository.name, start)
	result, err := fetch.getRemote(a.ref.repository.token).Fetch(gitclient.FetchRequest{Ref: mainRef, Haves: haves, Shallows: a.ref.shallows, Pack: pack})
	fetch.stopTimer()
	fetch.PackBytes = result.PackSize
	if err == nil {
		err = a.ref.checkRefs(result.Refs)
	}
	if err == nil && len(result.Shallows) > 0 && !slices.Equal(result.Shallows, a.ref.shallows) {
		err = verify.Errorf("fetch moved the shallow boundary to %v", result.Shallows)
	}
	if err == nil && missingCount > 0 {
		err = verify.CheckFetch(pack.Bytes(), a.branch, haveCount, a.listFingerprints(missingCount))
	}
	return fetch.recordResult(err)
}
