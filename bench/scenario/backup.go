package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/large/dataset"
	"gitfleet/bench/report"
	"gitfleet/bench/stockgit"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
)

const (
	backupClientCount = 32
	agentRef          = "refs/heads/agent"
	// One in baselinePushInterval pushes of the load goes to the baseline.
	baselinePushInterval = 10
)

// Backup creates written forks of the dataset "history", and backs them up while they and the baseline receive pushes.
type Backup struct {
	// Executable is the gitfleet binary. Directory receives the store and the clones.
	Executable, Directory                                        string
	Datasets                                                     dataset.Cache
	ForkCount, PushCount, ForksPerVersion, PushRate, SampleCount int
	CheckpointWait, AloneDuration                                time.Duration
	Output                                                       io.Writer

	// branches has that of the baseline first. backupID is the last backup under load.
	branches []*recordedBranch
	backupID string
}

// recordedBranch is a branch with one writer at a time.
type recordedBranch struct {
	mutex   sync.Mutex
	ref     ownedRef
	history *workload.Branch
	// tips lists the values that the ref has had since the start of the last backup under load.
	tips []object.ID
}

func (b *recordedBranch) pushCommit(ctx context.Context, run *Run, start time.Time) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change := b.history.PrepareChange(1)
	b.tips = append(b.tips, change.New)
	err := retryStep(ctx, func() error { return run.pushPack(&b.ref, change.New, change.Pack, start) })
	if err == nil {
		b.history.AcceptChange(change)
	}
	return err
}

// Execute implements Scenario.
func (s *Backup) Execute(ctx context.Context, run *Run) error {
	if err := s.createForks(ctx, run); err != nil {
		return err
	}
	replicaBytes, err := s.measureReplica(ctx, run)
	if err != nil {
		return err
	}
	for _, label := range []string{"first backup", "incremental backup"} {
		result, err := s.createUnderLoad(ctx, run, label)
		if err != nil {
			return err
		}
		s.backupID = result.ID
		fmt.Fprintf(s.Output, "  total %.1f MB, %.3f times one replica before the load\n", float64(result.TotalBytes)/1e6, float64(result.TotalBytes)/float64(replicaBytes))
	}
	for _, label := range []string{"backup after the load", "backup without changes"} {
		if _, err := s.runCommand(ctx, run, label, "create"); err != nil {
			return err
		}
	}
	_, err = s.runCommand(ctx, run, "verification", "verify")
	return err
}

func (s *Backup) createForks(ctx context.Context, run *Run) error {
	history, err := s.Datasets.Prepare("history")
	if err != nil {
		return err
	}
	parent, content := repository{run.formatName("history"), run.Deployment.AdminToken}, workload.NewBaseline(run.Seed, workload.Shape{FileCount: 192, CommitCount: 3})
	if _, err := run.pushMirror(ctx, history, parent.name); err != nil {
		return err
	}
	if _, err := run.uploadBaseline(ctx, parent, agentRef, content); err != nil {
		return err
	}
	upstream, err := run.uploadBaseline(ctx, parent, "refs/heads/upstream", content)
	if err != nil {
		return err
	}
	s.branches = make([]*recordedBranch, 1+s.ForkCount)
	s.branches[0] = &recordedBranch{ref: upstream, history: content.NewBranch(run.Seed)}
	return runTasks(ctx, s.ForkCount, backupClientCount, func(ctx context.Context, index int) error {
		fork, err := run.forkWithRetries(ctx, parent.name, run.formatName("fork-%d", index))
		branch := &recordedBranch{
			ref: ownedRef{repository: fork, name: agentRef, acknowledged: content.GetTip()}, history: content.NewBranch(workload.DeriveSeed(run.Seed, uint64(index))),
		}
		s.branches[1+index] = branch
		for count := 0; count < s.PushCount && err == nil; count++ {
			err = branch.pushCommit(ctx, run, time.Now())
		}
		if err == nil && index%s.ForksPerVersion == 0 {
			err = s.branches[0].pushCommit(ctx, run, time.Now())
		}
		return err
	})
}

// measureReplica prints and returns the size of one of the three copies of the pack files and databases.
func (s *Backup) measureReplica(ctx context.Context, run *Run) (int64, error) {
	err := sleepUntil(ctx, time.Now().Add(s.CheckpointWait))
	size := (run.Deployment.SumFileSizes("repos") + run.Deployment.SumFileSizes("blobs")) / int64(min(len(run.Deployment.Nodes), 3))
	fmt.Fprintf(s.Output, "one replica: %.1f MB\n", float64(size)/1e6)
	return size, err
}

func (s *Backup) createUnderLoad(ctx context.Context, run *Run, label string) (result backupResult, err error) {
	err = s.pushDuring(ctx, run, "pushes alone", func(ctx context.Context) error { return sleepUntil(ctx, time.Now().Add(s.AloneDuration)) })
	if err != nil {
		return result, err
	}
	for _, branch := range s.branches {
		branch.tips = []object.ID{branch.ref.acknowledged}
	}
	err = s.pushDuring(ctx, run, "  pushes meanwhile", func(ctx context.Context) (err error) {
		result, err = s.runCommand(ctx, run, label, "create")
		return err
	})
	return result, err
}

// pushDuring pushes to random repositories while task runs, and prints their latency.
func (s *Backup) pushDuring(ctx context.Context, run *Run, label string, task func(context.Context) error) error {
	run.startNextReport(label)
	err := run.applyLoadDuring(ctx, Load{ClientCount: 4 * backupClientCount, Rate: float64(s.PushRate)}, func(_ int, start time.Time) error {
		if rand.N(baselinePushInterval) == 0 {
			return s.branches[0].pushCommit(ctx, run, start)
		}
		return s.branches[1+rand.N(s.ForkCount)].pushCommit(ctx, run, start)
	}, task)
	total := run.Recorder.GetReport().Total
	fmt.Fprintf(s.Output, "%s: %d completed, %d refused, %d failed, p50 %v, p99 %v\n", label, total.Outcomes[report.Completed],
		total.Outcomes[report.Refused], total.Outcomes[report.Failed], total.Latency.GetQuantile(0.5), total.Latency.GetQuantile(0.99))
	return err
}

type backupResult struct {
	ID         string `json:"id"`
	TotalBytes int64  `json:"total_bytes"`
	AddedBytes int64  `json:"added_bytes"`
}

// runCommand runs a subcommand of `gitfleet backup` on the store, and prints what it has cost.
func (s *Backup) runCommand(ctx context.Context, run *Run, label string, arguments ...string) (result backupResult, err error) {
	command := exec.CommandContext(ctx, s.Executable, slices.Concat([]string{"backup"}, arguments, []string{filepath.Join(s.Directory, "store"), "--json"})...)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	command.Env = []string{"GITFLEET_URL=" + run.Deployment.Nodes[0].URL, "GITFLEET_TOKEN=" + run.Deployment.AdminToken, "TMPDIR=" + s.Directory}
	start, meter := time.Now(), run.Deployment.NewCPUMeter()
	output, err := command.Output()
	if err != nil {
		return result, fmt.Errorf("%s: %w: %.2000s", label, err, diagnostics.Bytes())
	}
	err = json.Unmarshal(output, &result)
	state := command.ProcessState
	fmt.Fprintf(s.Output, "%s: %.1f s, added %.3f MB, server CPU %.1f s, client CPU %.1f s, client memory %d MB\n", label, time.Since(start).Seconds(),
		float64(result.AddedBytes)/1e6, meter.Sum().Seconds(), (state.UserTime() + state.SystemTime()).Seconds(), state.SysUsage().(*syscall.Rusage).Maxrss*1024/1e6)
	return result, err
}

// Restore restores the last backup that Backup has taken under load into an empty cluster, and checks every repository.
type Restore struct{ *Backup }

// Execute implements Scenario.
func (s Restore) Execute(ctx context.Context, run *Run) error {
	if _, err := s.runCommand(ctx, run, "restore", "restore", "--backup", s.backupID); err != nil {
		return err
	}
	if _, err := s.measureReplica(ctx, run); err != nil {
		return err
	}
	err := runTasks(ctx, len(s.branches), backupClientCount, func(ctx context.Context, index int) error {
		branch := s.branches[index]
		return run.checkListedRefs(ctx, repository{branch.ref.repository.name, run.Deployment.AdminToken}, func(refs gitclient.Refs) error {
			if restored := refs.Find(branch.ref.name); !slices.Contains(branch.tips, restored) {
				return verify.Errorf("%s is restored as %s, expected one of %v", branch.ref.name, restored, branch.tips)
			}
			return nil
		})
	})
	for count := 0; count < s.SampleCount && err == nil; count++ {
		err = s.checkClone(run, s.branches[1+rand.N(s.ForkCount)].ref.repository.name)
	}
	if err == nil {
		fmt.Fprintf(s.Output, "%d repositories have a tip from the time of the backup, and %d clones pass git fsck\n", len(s.branches), s.SampleCount)
	}
	return err
}

func (s Restore) checkClone(run *Run, name string) error {
	directory := filepath.Join(s.Directory, "clone.git")
	defer os.RemoveAll(directory)
	_, err := stockgit.Run("", nil, "clone", "--quiet", "--mirror", run.Deployment.PickNode().FormatRemote(name, run.Deployment.AdminToken), directory)
	if err == nil {
		_, err = stockgit.Run(directory, nil, "fsck", "--strict")
	}
	return err
}
