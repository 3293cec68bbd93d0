package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/workload"
)

// HotRepository has every client push to its own branch of one repository.
type HotRepository struct {
	Load
	Shape workload.Shape
}

// Execute implements Scenario.
func (s *HotRepository) Execute(ctx context.Context, run *Run) error {
	baseline := workload.NewBaseline(run.Seed, s.Shape)
	target, err := run.createBaseline(ctx, run.formatName("hot"), baseline)
	if err != nil {
		return err
	}
	refs, branches := make([]ownedRef, s.ClientCount), make([]*workload.Branch, s.ClientCount)
	for index := range refs {
		refs[index] = ownedRef{repository: target, name: fmt.Sprintf("refs/heads/agent-%d", index)}
		branches[index] = baseline.NewBranch(workload.DeriveSeed(run.Seed, uint64(index)))
	}
	err = run.applyLoad(ctx, s.Load, func(index int, start time.Time) error {
		_, err := run.pushCommits(&refs[index], branches[index], 1, start)
		return err
	})
	if err != nil {
		return err
	}
	err = run.checkListedRefs(ctx, target, func(listed gitclient.Refs) (err error) {
		for _, ref := range refs {
			if !ref.isUncertain {
				err = errors.Join(err, ref.checkRefs(listed))
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return run.cleanUpRepository(ctx, target.name)
}
