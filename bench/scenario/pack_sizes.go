package scenario

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"text/tabwriter"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/verify"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
)

const sizedFileBytes = 16 << 10

// PackSizes reports, for each size of a pushed pack, the server's CPU time and disk writes in every
// step of that pack's life. Each step runs alone, on all repositories.
type PackSizes struct {
	// Sizes are in KiB. Each gets about TotalMiB of pushes, in at most RepositoryCount repositories
	// of at most PushCount pushes.
	Sizes                                             []int
	TotalMiB, RepositoryCount, PushCount, ClientCount int
	// CheckpointWait must exceed the time after which an idle node has finished a checkpoint.
	CheckpointWait time.Duration

	output io.Writer
}

// SetOutput implements SelfReporting.
func (s *PackSizes) SetOutput(output io.Writer) { s.output = output }

// sizedRepository is a repository with the commits and the pack sizes of its pushes.
type sizedRepository struct {
	ownedRef
	commits   []object.ID
	packSizes []int
}

// Execute implements Scenario.
func (s *PackSizes) Execute(ctx context.Context, run *Run) error {
	table := tabwriter.NewWriter(s.output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprint(table, "pack KiB\tstep\tcount\tserver CPU ms\twritten KiB\telapsed ms\n")
	for _, size := range s.Sizes {
		if err := s.measureSize(ctx, run, size, table); err != nil {
			return err
		}
	}
	return nil
}

func (s *PackSizes) measureSize(ctx context.Context, run *Run, size int, table io.Writer) (err error) {
	totalCount := max(s.TotalMiB<<10/size, 2)
	repositories := make([]sizedRepository, min(max(totalCount/s.PushCount, 2), s.RepositoryCount))
	pushCount := min(totalCount/len(repositories), s.PushCount)
	for index := 0; index < len(repositories) && err == nil; index++ {
		repositories[index].name = mainRef
		repositories[index].repository, err = run.createRepository(ctx, run.formatName("%d-%d", size, index))
	}
	// measureStep runs step on each repository, and reports the costs per operation.
	measureStep := func(name string, selected []sizedRepository, operationCount int, step func(*sizedRepository) error) {
		if err != nil {
			return
		}
		meter, writtenBytes, start := run.Deployment.NewCPUMeter(), run.Deployment.ReadWrittenBytes(), time.Now()
		err = runTasks(ctx, len(selected), s.ClientCount, func(_ context.Context, index int) error { return step(&selected[index]) })
		count := float64(operationCount)
		fmt.Fprintf(table, "%d\t%s\t%d\t%.2f\t%.0f\t%.1f\n", size, name, operationCount, meter.Sum().Seconds()*1e3/count,
			float64(run.Deployment.ReadWrittenBytes()-writtenBytes)/1024/count, time.Since(start).Seconds()*1e3/count)
	}
	// Clones use the repositories that no fetch has brought into a cache.
	fetched, cloned := repositories[:len(repositories)/2], repositories[len(repositories)/2:]
	measureStep("push", repositories, len(repositories)*pushCount, func(r *sizedRepository) error { return r.pushPacks(ctx, run, size<<10, pushCount) })
	measureStep("fetch", fetched, len(fetched)*pushCount, func(r *sizedRepository) error { return r.fetchPacks(run) })
	measureStep("checkpoint, per push", repositories[:1], len(repositories)*pushCount, func(*sizedRepository) error {
		return sleepUntil(ctx, time.Now().Add(s.CheckpointWait))
	})
	measureStep("clone, per push", cloned, len(cloned)*pushCount, func(r *sizedRepository) error { return r.cloneFrom(run, r.repository, verify.FullClone) })
	measureStep("fork and shallow clone", fetched, len(fetched), func(r *sizedRepository) error {
		fork, err := run.forkWithRetries(ctx, r.repository.name, r.repository.name+"-fork")
		if err != nil {
			return err
		}
		return r.cloneFrom(run, fork, verify.ShallowClone)
	})
	return err
}

func (r *sizedRepository) pushPacks(ctx context.Context, run *Run, packBytes, pushCount int) error {
	for range pushCount {
		tip, pack := buildSizedPack(r.acknowledged, packBytes)
		if err := retryStep(ctx, func() error { return run.pushPack(&r.ownedRef, tip, pack, time.Now()) }); err != nil {
			return err
		}
		r.commits, r.packSizes = append(r.commits, tip), append(r.packSizes, len(pack))
	}
	return nil
}

// fetchPacks fetches each commit on top of its parent, which must yield the pushed entries.
func (r *sizedRepository) fetchPacks(run *Run) error {
	for index := range r.commits {
		pack := bytes.NewBuffer(make([]byte, 0, r.packSizes[index]))
		a := run.beginAttempt("fetch", r.repository.name, time.Now())
		_, err := a.getRemote(r.repository.token).Fetch(gitclient.FetchRequest{Ref: mainRef, Wants: r.commits[index : index+1], Haves: r.commits[max(index-1, 0):index], Pack: pack})
		if err == nil && pack.Len() != r.packSizes[index] {
			err = verify.Errorf("the fetch has %d bytes, expected %d", pack.Len(), r.packSizes[index])
		} else if err == nil {
			err = verify.CheckChecksum(pack.Bytes())
		}
		if a.recordResult(err) != nil {
			return err
		}
	}
	return nil
}

func (r *sizedRepository) cloneFrom(run *Run, source repository, kind verify.CloneKind) error {
	return run.cloneRepository(cloneRequest{source: source, kind: kind, forkStart: time.Now(), checkRefs: r.checkRefs}, time.Now())
}

// buildSizedPack returns a commit on parent whose files have new names and are incompressible, and its pack of
// slightly less than packBytes.
func buildSizedPack(parent object.ID, packBytes int) (object.ID, []byte) {
	const entryOverheadBytes = 96
	var seed [32]byte
	copy(seed[:], fmt.Sprint(rand.Uint64()))
	var builder gittest.PackBuilder
	var tree []byte
	random, content := rand.NewChaCha8(seed), make([]byte, sizedFileBytes-entryOverheadBytes)
	for index := range max(packBytes/sizedFileBytes, 1) {
		_, _ = random.Read(content) // It never fails.
		blob := builder.AddObject(object.TypeBlob, content)
		tree = append(fmt.Appendf(tree, "100644 %x-%06d\x00", seed[:3], index), blob.Bytes()...)
	}
	return builder.AddCommitOfTree(builder.AddObject(object.TypeTree, tree), parent), builder.Encode()
}
