package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing/fstest"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/stockgit"
	"gitfleet/bench/verify"
	"gitfleet/internal/git/object"
)

const (
	// Each round of a session looks roundDepth commits further back, and a bisection in a clone
	// with the whole history roundBisectDepth commits.
	roundDepth       = 10
	roundBisectDepth = 100
)

// cloneKind is a way in which an agent clones its fork.
type cloneKind struct {
	name string
	// depth is 0 for the whole history.
	depth                int
	isBlobless, isSparse bool
}

var sparseClone = cloneKind{name: "sparse", depth: roundDepth, isBlobless: true, isSparse: true}

// cloneKinds starts with the clone that warms the fewest caches.
var cloneKinds = []cloneKind{sparseClone, {name: "shallow", depth: 1}, {name: "blobless", isBlobless: true}, {name: "full"}}

// ListCloneKinds returns the valid elements of Evaluation.CloneKinds.
func ListCloneKinds() (names []string) {
	for _, kind := range cloneKinds {
		names = append(names, kind.name)
	}
	return names
}

func (k cloneKind) buildArguments(template, directory string) []string {
	arguments := []string{"clone", "--template=" + template, placeholderURL, directory}
	if k.depth > 0 {
		arguments = append(arguments, fmt.Sprint("--depth=", k.depth))
	}
	if k.isBlobless {
		arguments = append(arguments, "--filter=blob:none")
	}
	if k.isSparse {
		arguments = append(arguments, "--sparse")
	}
	return arguments
}

// gitSession is an agent that uses real git in one clone of a fork. After an error, its steps do nothing.
type gitSession struct {
	*evaluationRun
	kind               cloneKind
	fork               repository
	template, workTree string
	// ancestors is the first-parent chain of the fork point, newest first.
	ancestors []object.ID
	// upstream is the tip of the branch that another writer pushes to.
	upstream object.ID
	// idleCores is the CPU use of the servers without any request.
	idleCores float64
	err       error
}

// runSessions runs one session for each kind of clone, each in a fork at another commit.
func (r *evaluationRun) runSessions(ctx context.Context) error {
	// Without these attributes, a commit with wrong line endings would leave the work tree modified.
	template := filepath.Join(r.directory, "template")
	if err := os.CopyFS(template, fstest.MapFS{"info/attributes": {Data: []byte("* -text !eol\n")}}); err != nil {
		return err
	}
	for _, name := range r.CloneKinds {
		index := slices.Index(ListCloneKinds(), name)
		if index < 0 {
			return fmt.Errorf("clone kind %q is not one of %q", name, ListCloneKinds())
		}
		kind := cloneKinds[index]
		forkPoint := r.history.SampleCommits(1, r.random)[0]
		fork, err := r.forkAtCommit(r.allocateNames(1)[0], forkPoint)
		if err != nil {
			return err
		}
		session := &gitSession{
			evaluationRun: r, kind: kind, fork: fork.repository, template: template, workTree: filepath.Join(r.directory, kind.name),
			ancestors: r.history.ListAncestors(forkPoint), upstream: forkPoint,
		}
		if err := session.runAllSteps(ctx); err != nil {
			return err
		}
	}
	return nil
}

// measureIdleCores returns the lowest CPU use of the servers in one of several seconds without a request.
func (r *evaluationRun) measureIdleCores(ctx context.Context) (cores float64, err error) {
	cores = math.Inf(1)
	for range min(r.RoundCount, 3) {
		meter, start := r.run.Deployment.NewCPUMeter(), time.Now()
		err = sleepUntil(ctx, start.Add(time.Second))
		cores = min(cores, meter.Sum().Seconds()/time.Since(start).Seconds())
	}
	return cores, err
}

func (s *gitSession) runAllSteps(ctx context.Context) error {
	s.idleCores, s.err = s.measureIdleCores(ctx)
	s.cloneFork("clone")
	if s.kind.depth > 0 && s.kind.depth < roundDepth {
		s.timeGit("fetch --deepen", "fetch", fmt.Sprint("--deepen=", roundDepth-s.kind.depth))
	}
	for round := range s.RoundCount {
		s.err = cmp.Or(s.err, ctx.Err())
		file := s.inspectHistory(round)
		s.changeFile(file)
		s.rollBack(file)
		// Each lazy fetch adds a pack, and timed commands start no maintenance.
		s.runLocalGit("-c", "gc.autoDetach=false", "-c", "gc.autoPackLimit=500", "-c", "pack.window=0", "gc", "--auto")
		if s.kind.depth > 0 {
			s.timeGit("fetch --deepen", "fetch", fmt.Sprint("--deepen=", roundDepth))
		}
	}
	s.cloneFork("clone after pushes")
	if s.runLocalGit("rev-parse", "--is-shallow-repository") == "true" {
		s.timeGit("fetch --unshallow", "fetch", "--unshallow")
	}
	return errors.Join(s.err, os.RemoveAll(s.workTree))
}

// cloneFork replaces the work tree with a new clone, which must have the same HEAD.
func (s *gitSession) cloneFork(operation string) {
	expected := s.ancestors[0].String()
	if s.upstream != s.ancestors[0] {
		expected = s.runLocalGit("rev-parse", "HEAD")
	}
	s.err = errors.Join(s.err, os.RemoveAll(s.workTree), os.Mkdir(s.workTree, 0o700))
	s.timeGit(operation, s.kind.buildArguments(s.template, ".")...)
	actual := s.runLocalGit("rev-parse", "HEAD")
	if s.err == nil && actual != expected {
		s.err = verify.Errorf("HEAD of the %s clone is %s, expected %s", s.kind.name, actual, expected)
	}
}

func (s *gitSession) getAncestor(distance int) string {
	return s.ancestors[min(distance, len(s.ancestors)-1)].String()
}

// inspectHistory reads the commits that are new in round, and returns a file that they changed.
func (s *gitSession) inspectHistory(round int) (file string) {
	distance := round * roundDepth
	s.timeGit("diff", "diff", s.getAncestor(distance+3))
	s.timeGit("log -p", "log", "--patch", "--first-parent", "--max-count=5", s.getAncestor(distance+3))
	if s.err == nil {
		file, s.err = s.history.ChooseChangedFile(s.getAncestor(distance+roundDepth), s.getAncestor(0), s.random.Uint64())
	}
	if s.kind.isSparse && strings.Contains(file, "/") {
		s.timeGit("sparse-checkout add", "sparse-checkout", "add", "--skip-checks", path.Dir(file))
	}
	s.timeGit("blame", "blame", "--", file)

	goodDistance := (round + 1) * roundBisectDepth
	if s.kind.depth > 0 {
		goodDistance = distance + roundDepth - 1
	}
	goodDistance = min(goodDistance, len(s.ancestors)-1)
	if goodDistance > 1 {
		const script = `!git bisect start --first-parent $1 $2 && git bisect run sh -c "! git merge-base --is-ancestor $3 HEAD" && git bisect reset && :`
		s.timeGit("bisect", "-c", "alias.find-commit="+script, "find-commit", s.getAncestor(0), s.getAncestor(goodDistance), s.getAncestor(s.random.IntN(goodDistance)))
	}
	return file
}

// changeFile pushes commits, amends the last, and rebases them on another writer's commit.
func (s *gitSession) changeFile(file string) {
	for range 3 {
		s.pushEdit("push", file)
		s.timeGit("fetch nothing", "fetch")
	}
	s.pushEdit("push after amend", file, "--amend")
	s.pushUpstreamCommit()
	s.appendLine(file)
	s.timeGit("stash", "stash")
	s.timeGit("pull --rebase", "pull", "--rebase", "--strategy-option=theirs", "origin", "upstream")
	s.timeGit("push after rebase", "push", "--force")
	s.timeGit("push of a stash", "push", "--force", "origin", "stash:refs/heads/stashed")
}

// rollBack forks as a checkpoint, pushes another commit, and returns to the checkpoint.
func (s *gitSession) rollBack(file string) {
	checkpoint := s.allocateNames(1)[0]
	if s.err == nil {
		s.err = s.timeSteps(s.kind.name+" checkpoint", func() error {
			_, err := s.forkAt(s.fork, gitclient.ForkRequest{Name: checkpoint}, object.ID{})
			return err
		})
	}
	s.pushEdit("push", file)
	s.timeGitAgainst(checkpoint, "fetch of a checkpoint", "fetch", placeholderURL, "main")
	s.timeGit("reset", "reset", "--hard", "FETCH_HEAD")
	s.timeGit("push to roll back", "push", "--force")
}

func (s *gitSession) pushEdit(operation, file string, commitOptions ...string) {
	s.appendLine(file)
	s.timeGit("commit", append([]string{"commit", "--all", "--message=Change " + file}, commitOptions...)...)
	s.timeGit(operation, "push", "--force-with-lease")
}

func (s *gitSession) appendLine(file string) {
	if s.err != nil {
		return
	}
	filePath := filepath.Join(s.workTree, file)
	content, err := os.ReadFile(filePath)
	s.err = errors.Join(err, os.WriteFile(filePath, fmt.Appendf(content, "change %d\n", s.random.Uint64()), 0o600))
}

func (s *gitSession) pushUpstreamCommit() {
	if s.err != nil {
		return
	}
	change, err := s.history.NewChange(s.upstream, s.random.Uint64())
	if err != nil {
		s.err = err
		return
	}
	s.upstream = change.Commit
	a := s.run.beginAttempt("push of another writer", s.fork.name, time.Now())
	s.err = a.recordResult(a.runGit(s.history.Directory, nil, "push", placeholderURL, s.upstream.String()+":refs/heads/upstream"))
}

func (s *gitSession) runLocalGit(arguments ...string) (output string) {
	if s.err == nil {
		output, s.err = stockgit.Run(s.workTree, nil, arguments...)
	}
	return output
}

func (s *gitSession) timeGit(operation string, arguments ...string) {
	s.timeGitAgainst(s.fork.name, operation, arguments...)
}

// timeGitAgainst runs a git command. It records the servers' CPU time and the received pack bytes
// if the command has sent a request.
func (s *gitSession) timeGitAgainst(repository, operation string, arguments ...string) {
	if s.err != nil {
		return
	}
	packFile, requestFile := filepath.Join(s.directory, "received.pack"), filepath.Join(s.directory, "requests.log")
	meter, start := s.run.Deployment.NewCPUMeter(), time.Now()
	a := s.run.beginAttempt(s.kind.name+" "+operation, repository, time.Now())
	err := a.runGit(s.workTree, []string{"GIT_TRACE_PACKFILE=" + packFile, "GIT_TRACE_CURL=" + requestFile, "GIT_TRACE_CURL_NO_DATA=1"}, arguments...)
	a.stopTimer()
	if measureAndRemoveFile(requestFile) == 0 && err == nil {
		return
	}
	serverCPU, elapsed := meter.Sum(), time.Since(start)
	a.PackBytes = measureAndRemoveFile(packFile)
	if a.recordResult(err) != nil {
		s.err = fmt.Errorf("%s: %w", a.Operation, err)
		return
	}
	s.run.Recorder.AddServerCPU(a.Operation, serverCPU)
	s.run.Recorder.AddIdleCPU(a.Operation, s.idleCores*elapsed.Seconds())
}

// measureAndRemoveFile returns 0 if the file does not exist.
func measureAndRemoveFile(filePath string) int64 {
	defer os.Remove(filePath)
	info, err := os.Stat(filePath)
	if err != nil {
		return 0
	}
	return info.Size()
}

// diffInSparseClones has many forks, each at another commit, clone and then read old blobs at the same time.
func (r *evaluationRun) diffInSparseClones(ctx context.Context) error {
	commits := slices.DeleteFunc(r.history.SampleCommits(r.DiffForkCount, r.random), func(commit object.ID) bool {
		return slices.Index(r.history.Commits, commit) < 3
	})
	names := r.allocateNames(len(commits))
	return r.timeSteps("all forks, clones and diffs", func() error {
		return runTasks(ctx, len(commits), len(commits), func(ctx context.Context, index int) error {
			workTree := filepath.Join(r.directory, fmt.Sprint("sparse", index))
			defer os.RemoveAll(workTree)
			runGit := func(operation, directory string, arguments ...string) error {
				a := r.run.beginAttempt(operation, names[index], time.Now())
				return a.recordResult(a.runGit(directory, nil, arguments...))
			}
			err := retryStep(ctx, func() error {
				_, err := r.forkAtCommit(names[index], commits[index])
				return err
			})
			if err == nil {
				err = retryStep(ctx, func() error {
					return errors.Join(os.RemoveAll(workTree), runGit("clone", "", sparseClone.buildArguments("", workTree)...))
				})
			}
			if err == nil {
				err = retryStep(ctx, func() error { return runGit("diff", workTree, "diff", "HEAD~3") })
			}
			return err
		})
	})
}
