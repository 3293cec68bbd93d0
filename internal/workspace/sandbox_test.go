package workspace

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
)

// sandbox is a directory in which a test runs shell commands, saves and restores.
type sandbox struct {
	t         require.TestingT
	directory string
}

// newOrigin creates a bare repository in an empty directory. Its branch main has two commits.
func newOrigin(t require.TestingT, directory, objectFormat string) sandbox {
	sandbox{t, directory}.run(`git init -q -b main --object-format=` + objectFormat + ` seed; cd seed
		mkdir dir; echo a > a; echo b > dir/b; echo '*.log' > .gitignore; git add .; git commit -m first
		echo c > c; echo a2 >> a; git add .; git commit -m second
		git clone --bare . ../origin; cd ../origin
		for key in receive.denyNonFastForwards receive.fsckObjects uploadpack.allowFilter; do git config $key true; done`)
	return sandbox{t, filepath.Join(directory, "origin")}
}

func startTest(t *testing.T) (origin sandbox) {
	t.Parallel()
	return newOrigin(t, t.TempDir(), "sha1")
}

// clone clones the bare repository s.
func (s sandbox) clone(options string) sandbox {
	directory, err := os.MkdirTemp(filepath.Dir(s.directory), "clone")
	require.NoError(s.t, err)
	clone := sandbox{s.t, directory}
	clone.run(fmt.Sprintf("git clone %s 'file://%s' .", options, s.directory))
	return clone
}

func (s sandbox) tryRun(script string, variables ...string) (string, error) {
	command := exec.Command("sh", "-ec", script)
	command.Dir, command.Env = s.directory, gittest.BuildEnvironment(append(variables, "GIT_OPTIONAL_LOCKS=0")...)
	output, err := command.CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func (s sandbox) run(script string) string {
	output, err := s.tryRun(script)
	require.NoError(s.t, err, "%s\n%s", script, output)
	return output
}

// getOptions returns options without a Git identity, which a save must not need.
func (s sandbox) getOptions() Options {
	environment := slices.DeleteFunc(gittest.BuildEnvironment(), func(assignment string) bool {
		return strings.HasPrefix(assignment, "GIT_AUTHOR_") || strings.HasPrefix(assignment, "GIT_COMMITTER_")
	})
	return Options{Directory: s.directory, Name: "task/1", Environment: environment}
}

// save also checks that the save changes nothing.
func (s sandbox) save() *Result {
	const script = `git for-each-ref; cksum "$(git rev-parse --git-path index)" || true`
	expectedState, expectedRefs := s.readState(), s.run(script)
	result, err := Save(context.Background(), s.getOptions())
	require.NoError(s.t, err)
	require.Equal(s.t, expectedRefs, s.run(script))
	require.Equal(s.t, expectedState, s.readState())
	return result
}

func (s sandbox) restore(force bool) (*Result, error) {
	return Restore(context.Background(), s.getOptions(), force)
}

// requireRestore restores, and expects the state of source.
func (s sandbox) requireRestore(source sandbox, force bool) *Result {
	result, err := s.restore(force)
	require.NoError(s.t, err)
	require.Equal(s.t, source.readState(), s.readState())
	return result
}

// readState describes the branches, HEAD, index and working tree. It omits untracked files named *.log.
func (s sandbox) readState() []string {
	lines := strings.Split(s.run(`git for-each-ref refs/heads; git symbolic-ref -q HEAD || git rev-parse HEAD
		exec 2> /dev/null; git ls-files --stage -v; git diff-index --cached --ita-invisible-in-index $(git mktree < /dev/null)`), "\n")
	tracked := strings.Split(s.run("git ls-files -z"), "\x00")
	require.NoError(s.t, filepath.WalkDir(s.directory, func(path string, entry fs.DirEntry, err error) error {
		require.NoError(s.t, err)
		name := strings.TrimPrefix(path, s.directory+"/")
		if entry.Name() == ".git" && entry.IsDir() {
			return fs.SkipDir
		} else if path == s.directory || name == ".git" || strings.HasSuffix(name, ".log") && !slices.Contains(tracked, name) {
			return nil
		}
		info, err := entry.Info()
		require.NoError(s.t, err)
		content, _ := os.Readlink(path)
		if info.Mode().IsRegular() {
			data, err := os.ReadFile(path)
			require.NoError(s.t, err)
			content = string(data)
		}
		lines = append(lines, fmt.Sprintf("%q %v %q", name, info.Mode()&(fs.ModeType|0o100), content))
		return nil
	}))
	return lines
}
