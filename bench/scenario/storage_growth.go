package scenario

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/verify"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

const (
	storageStepCount = 4
	pushesPerFork    = 4
	churnedRefCount  = 1000
)

// StorageGrowth reports the disk writes and the stored bytes of each quarter of two long sessions:
// one that forks its repository to checkpoint it, and one that creates and deletes refs.
type StorageGrowth struct {
	PushCount, PushKiB, RefPushCount int
	// CheckpointWait is as in PackSizes.
	CheckpointWait time.Duration

	output io.Writer
}

// SetOutput implements SelfReporting.
func (s *StorageGrowth) SetOutput(output io.Writer) { s.output = output }

// Execute implements Scenario.
func (s *StorageGrowth) Execute(ctx context.Context, run *Run) error {
	table := tabwriter.NewWriter(s.output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprint(table, "session\tpushes\twritten MB\tdatabases MB\tpack files MB\tserver CPU s\n")
	if err := s.measureSession(ctx, run, table, "ref-churn", s.RefPushCount, churnRefs); err != nil {
		return err
	}
	return s.measureSession(ctx, run, table, "fork-to-checkpoint", s.PushCount, s.pushAndFork)
}

type storagePush func(ctx context.Context, run *Run, subject *sizedRepository, index int) error

// measureSession prints sums over all nodes, without what they stored before.
func (s *StorageGrowth) measureSession(ctx context.Context, run *Run, table io.Writer, name string, pushCount int, push storagePush) (err error) {
	subject, cluster, stepSize := &sizedRepository{ownedRef: ownedRef{name: mainRef}}, run.Deployment, pushCount/storageStepCount
	if subject.repository, err = run.createRepository(ctx, run.formatName("%s", name)); err != nil {
		return err
	}
	if err := subject.pushPacks(ctx, run, 0, 1); err != nil {
		return err
	}
	databaseBytes, fileBytes := cluster.SumFileSizes("repos"), cluster.SumFileSizes("blobs")
	for first := 0; first < stepSize*storageStepCount; first += stepSize {
		meter, writtenBytes := cluster.NewCPUMeter(), cluster.ReadWrittenBytes()
		err := runTasks(ctx, stepSize, 1, func(ctx context.Context, index int) error { return push(ctx, run, subject, first+index) })
		if err == nil {
			err = sleepUntil(ctx, time.Now().Add(s.CheckpointWait))
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%.1f\n", name, first+stepSize, (cluster.ReadWrittenBytes()-writtenBytes)/1e6,
			(cluster.SumFileSizes("repos")-databaseBytes)/1e6, (cluster.SumFileSizes("blobs")-fileBytes)/1e6, meter.Sum().Seconds())
	}
	return subject.cloneFrom(run, subject.repository, verify.ShallowClone)
}

func (s *StorageGrowth) pushAndFork(ctx context.Context, run *Run, subject *sizedRepository, index int) error {
	err := subject.pushPacks(ctx, run, s.PushKiB<<10, 1)
	if err == nil && (index+1)%pushesPerFork == 0 {
		_, err = run.forkWithRetries(ctx, subject.repository.name, run.formatName("checkpoint-%d", index))
	}
	return err
}

// churnRefs creates refs and deletes them again, for each odd index.
func churnRefs(_ context.Context, run *Run, subject *sizedRepository, index int) error {
	if index%2 == 0 {
		return nil
	}
	creation, deletion := gitclient.PushRequest{Pack: pack.AppendChecksum(pack.AppendHeader(nil, 0), object.SHA1)}, gitclient.PushRequest{}
	for number := range churnedRefCount {
		name := fmt.Sprintf("refs/heads/attempt-%d/%d", index, number)
		creation.Updates = append(creation.Updates, gitclient.Update{Ref: name, New: subject.acknowledged})
		deletion.Updates = append(deletion.Updates, gitclient.Update{Ref: name, Old: subject.acknowledged})
	}
	for _, request := range []gitclient.PushRequest{creation, deletion} {
		a := run.beginAttempt("push of many refs", subject.repository.name, time.Now())
		if err := a.recordResult(a.getRemote(subject.repository.token).Push(request)); err != nil {
			return err
		}
	}
	return nil
}
