package scenario

import (
	"context"
	"fmt"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// Growth times forks, clones, pushes and fetches, one at a time, on repositories that
// have grown in different ways from one baseline. A count of 0 omits that repository.
type Growth struct {
	Shape workload.Shape
	// Depth is the length of a chain of forks with a push at every level. It is compared
	// with an unforked repository that received the same pushes.
	Depth     int
	RefCount  int
	PushCount int
	// Parent is an existing repository, which is only forked.
	Parent string
	// The repositories are measured in turn RoundCount times, with SampleCount requests of each kind.
	RoundCount, SampleCount int
}

// growthSubject is one of the compared repositories.
type growthSubject struct {
	agent
	// run has the subject's label.
	run *Run
}

// Execute implements Scenario.
func (s *Growth) Execute(ctx context.Context, run *Run) error {
	baseline := workload.NewBaseline(run.Seed, s.Shape)
	var subjects []*growthSubject
	return run.measureWindow(func() error {
		for index, kind := range []struct {
			label string
			count int
			grow  func(*growthSubject, context.Context, int) error
		}{
			{"%d push", 1, (*growthSubject).addPushes},
			{"%d refs", s.RefCount, (*growthSubject).addRefs},
			{"depth %d", s.Depth, (*growthSubject).addForks},
			{"%d unforked", s.Depth, (*growthSubject).addPushes},
			{"%d pushes", s.PushCount, (*growthSubject).addPushes},
		} {
			if kind.count <= 0 {
				continue
			}
			label := fmt.Sprintf(kind.label, kind.count)
			subject, err := newGrowthSubject(ctx, run.withLabel(label+" setup"), run.formatName("subject-%d", index), baseline)
			if err == nil {
				err = kind.grow(subject, ctx, kind.count)
			}
			if err != nil {
				return err
			}
			subject.run, subjects = run.withLabel(label), append(subjects, subject)
		}
		if s.Parent != "" {
			existing := &growthSubject{run: run.withLabel(s.Parent)}
			existing.ref.repository.name, subjects = s.Parent, append(subjects, existing)
		}
		return runTasks(ctx, s.RoundCount*len(subjects), 1, func(ctx context.Context, index int) error {
			return subjects[index%len(subjects)].measureRound(ctx, index, s.SampleCount)
		})
	})
}

func newGrowthSubject(ctx context.Context, run *Run, name string, baseline *workload.Baseline) (*growthSubject, error) {
	created, err := run.createBaseline(ctx, name, baseline)
	ref := ownedRef{repository: created, name: mainRef, acknowledged: baseline.GetTip()}
	return &growthSubject{agent{ref: ref, branch: baseline.NewBranch(run.Seed)}, run}, err
}

func (g *growthSubject) pushCommit(context.Context, int) error {
	return g.pushCommits(g.run, 1, time.Now())
}

func (g *growthSubject) addPushes(ctx context.Context, count int) error {
	return runTasks(ctx, count, 1, g.pushCommit)
}

func (g *growthSubject) addRefs(_ context.Context, count int) error {
	request := gitclient.PushRequest{Pack: pack.AppendChecksum(pack.AppendHeader(nil, 0), object.SHA1)}
	for index := range count {
		request.Updates = append(request.Updates, gitclient.Update{Ref: fmt.Sprintf("refs/pull/%d/head", index), New: g.ref.acknowledged})
	}
	a := g.run.beginAttempt("push of all refs", g.ref.repository.name, time.Now())
	return a.recordResult(a.getRemote(g.ref.repository.token).Push(request))
}

func (g *growthSubject) addForks(ctx context.Context, depth int) error {
	return runTasks(ctx, depth, 1, func(ctx context.Context, level int) (err error) {
		if g.ref.repository, err = g.run.forkWithRetries(ctx, g.ref.repository.name, g.run.formatName("level-%d", level)); err != nil {
			return err
		}
		return g.pushCommit(ctx, level)
	})
}

func (g *growthSubject) measureRound(ctx context.Context, round, sampleCount int) (err error) {
	measure := func(operation string, count int, perform func(context.Context, int) error) {
		if err != nil {
			return
		}
		meter := g.run.Deployment.NewCPUMeter()
		err = runTasks(ctx, count, 1, perform)
		for _, used := range meter.Update() {
			g.run.Recorder.AddServerCPU(g.run.labelPrefix+operation, used)
		}
	}
	measure("fork", sampleCount, func(_ context.Context, index int) error {
		_, err := g.run.forkRepository(g.ref.repository.name, g.run.formatName("fork-%d-%d", round, index), time.Now())
		return err
	})
	if g.branch == nil {
		return err
	}
	// One clone a round: pushes move the tip in between, so none repeats an earlier request.
	for _, kind := range []verify.CloneKind{verify.FullClone, verify.ShallowClone} {
		measure("clone "+string(kind), 1, func(context.Context, int) error {
			return g.run.cloneRepository(cloneRequest{g.ref.repository, kind, time.Now(), g.checkClonedRefs}, time.Now())
		})
	}
	measure("push", sampleCount, g.pushCommit)
	measure("fetch", sampleCount, func(context.Context, int) error { return g.fetchCommits(g.run, "fetch", 1, time.Now()) })
	return err
}

// withLabel returns a run that records its requests under separate names.
func (r *Run) withLabel(label string) *Run {
	labelled := *r
	labelled.labelPrefix = label + ": "
	return &labelled
}
