package scenario

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/stockgit"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
)

// Operations times each operation alone, with real git or over REST, on a small and a large
// repository. The times of Git operations include the client's own work.
type Operations struct {
	Small, Large workload.Shape
	// SampleCount is the number of repositories of each size. Each has new content.
	SampleCount int
}

// Execute implements Scenario.
func (s *Operations) Execute(ctx context.Context, run *Run) error {
	sizes, shapes := []string{"small", "large"}, []workload.Shape{s.Small, s.Large}
	return run.measureWindow(func() error {
		return runTasks(ctx, len(sizes)*s.SampleCount, 1, func(_ context.Context, index int) error {
			directory, err := os.MkdirTemp("", "bench-operations-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(directory)
			seed, sizeIndex := workload.DeriveSeed(run.Seed, uint64(index)), index/s.SampleCount
			script := operationScript{
				run: run, size: sizes[sizeIndex], directory: directory,
				branch: workload.NewBaseline(seed, shapes[sizeIndex]).NewBranch(seed),
			}
			script.runAll(run.formatName("baseline-%d", index), run.formatName("fork-%d", index))
			return script.err
		})
	})
}

// operationScript runs the operations on one repository. After the first error its methods do nothing.
type operationScript struct {
	run  *Run
	size string
	// directory holds the client's repositories: itself the writer's, and the clones beneath it.
	directory string
	branch    *workload.Branch
	// repository is the name of the repository that the next operation addresses.
	repository string
	err        error
}

func (s *operationScript) runAll(parent, fork string) {
	baseline := s.branch.GetBaseline()
	s.runLocally(".", nil, "init", "--bare", "--template=")
	s.addCommits(baseline.Pack, baseline.GetTip())
	s.repository = parent
	s.timeREST("create", func(api gitclient.API) (any, error) { return api.CreateRepository(parent) })
	s.timeGit("push of the whole history", ".", "push", placeholderURL, "main")

	s.repository = fork
	s.timeREST("fork", func(api gitclient.API) (any, error) { return api.ForkRepository(parent, fork) })
	s.timeREST("get", func(api gitclient.API) (any, error) { return api.GetRepository(fork) })
	s.timeREST("list", func(api gitclient.API) (any, error) {
		return api.Call(http.MethodGet, "/v1/repos?namespace="+s.run.namespace, nil)
	})
	for _, state := range []string{"first", "repeated"} {
		s.timeClone("clone, "+state, "full-"+state)
		s.timeClone("clone --depth=1, "+state, "shallow-"+state, "--depth=1")
		s.timeClone("clone --filter=blob:none, "+state, "blobless-"+state, "--filter=blob:none")
	}
	s.timeUpdates()
	for _, s.repository = range []string{fork, parent} {
		s.timeREST("delete", func(api gitclient.API) (any, error) { return nil, api.DeleteRepository(s.repository) })
	}
}

func (s *operationScript) timeUpdates() {
	s.timeGit("ls-remote", ".", "ls-remote", "--exit-code", placeholderURL, "main")
	s.timeGit("lazy fetch of one blob", "blobless-first", "cat-file", "blob", "main:"+workload.FirstFilePath)
	s.timeFetch("fetch of nothing", "full-first")
	change := s.branch.PrepareChange(1)
	s.branch.AcceptChange(change)
	s.addCommits(change.Pack, change.New)
	s.timeGit("push of one commit", ".", "push", placeholderURL, "main")
	s.timeFetch("fetch of one commit", "full-first")
	s.timeFetch("fetch of one commit, shallow", "shallow-first")
	s.timeFetch("fetch --unshallow", "shallow-first", "--unshallow")
	s.timeClone("clone --depth=1, after a push", "shallow-pushed", "--depth=1")
	s.timeGit("push of a new branch", ".", "push", placeholderURL, "main:refs/heads/topic")
	s.timeGit("push of a branch deletion", ".", "push", placeholderURL, ":refs/heads/topic")
}

func (s *operationScript) runLocally(directory string, input []byte, arguments ...string) (output string) {
	if s.err == nil {
		output, s.err = stockgit.Run(filepath.Join(s.directory, directory), bytes.NewReader(input), arguments...)
	}
	return output
}

func (s *operationScript) addCommits(pack []byte, tip object.ID) {
	s.runLocally(".", pack, "index-pack", "--stdin", "--fix-thin")
	s.runLocally(".", nil, "update-ref", mainRef, tip.String())
}

func (s *operationScript) timeOperation(operation string, perform func(*attempt) error) {
	if s.err == nil {
		s.err = s.run.timeOperation(s.size+": "+operation, s.repository, perform)
	}
}

func (s *operationScript) timeREST(operation string, call func(gitclient.API) (any, error)) {
	s.timeOperation("REST "+operation, func(a *attempt) error {
		_, err := call(a.getAPI())
		return err
	})
}

func (s *operationScript) timeGit(operation, directory string, arguments ...string) {
	s.timeOperation(operation, func(a *attempt) error { return a.runGit(filepath.Join(s.directory, directory), nil, arguments...) })
}

func (s *operationScript) timeClone(operation, directory string, options ...string) {
	s.timeGit(operation, ".", append([]string{"clone", "--bare", "--template=", placeholderURL, directory}, options...)...)
	s.checkTip(operation, directory)
}

func (s *operationScript) timeFetch(operation, directory string, options ...string) {
	s.timeGit(operation, directory, append([]string{"fetch", placeholderURL, "main:main"}, options...)...)
	s.checkTip(operation, directory)
}

// checkTip completes git's own checks of the pack and its connectivity.
func (s *operationScript) checkTip(operation, directory string) {
	if tip := s.runLocally(directory, nil, "rev-parse", mainRef); s.err == nil && tip != s.branch.GetTip().String() {
		s.err = verify.Errorf("after %s, main is %s, expected %s", operation, tip, s.branch.GetTip())
	}
}
