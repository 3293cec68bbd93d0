package product

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

var lfsPointer = []byte("version https://git-lfs.github.com/spec/v1\noid sha256:" + strings.Repeat("a", 64) + "\nsize 12345\n")

func TestImport_copiesSourceOrLeavesNoRepository(t *testing.T) {
	f := startFixture(t)
	runGit := func(commands ...string) func(*testcluster.WorkTree) {
		return func(source *testcluster.WorkTree) {
			for _, command := range commands {
				source.RunGit(strings.Split(command, " ")...)
			}
		}
	}
	addOldPointer := func(source *testcluster.WorkTree) {
		source.RunGit("checkout", "-b", "side")
		source.CommitFile("model.bin", lfsPointer)
		source.CommitFile("model.bin", []byte("replaced"))
		source.RunGit("checkout", "trunk")
	}
	detach := runGit("checkout --detach", "commit --allow-empty --message=Detached")
	for name, test := range map[string]struct {
		// prepare changes a source with one commit on the branch trunk.
		prepare func(*testcluster.WorkTree)
		flags   []string
		// Without expectedError, a clone has expectedBranch at the source's HEAD.
		expectedError, expectedBranch string
		isLocalOnly                   bool
	}{
		"detached-at-branch":   {prepare: runGit("checkout --detach"), expectedBranch: "trunk"},
		"detached":             {prepare: detach, expectedError: "HEAD is detached"},
		"detached-only":        {prepare: runGit("checkout --detach", "branch -D trunk"), expectedError: "HEAD is detached"},
		"detached-named":       {prepare: detach, flags: []string{"--default-branch=work"}, expectedBranch: "work"},
		"unborn":               {prepare: runGit("symbolic-ref HEAD refs/heads/absent"), expectedError: "does not exist in the source"},
		"mistyped-branch":      {prepare: runGit(), flags: []string{"--default-branch=trnuk"}, expectedError: `"trnuk" does not exist`},
		"remote-tracking-only": {prepare: runGit("update-ref refs/remotes/origin/a HEAD", "update-ref -d HEAD"), expectedError: "refs/remotes/origin/a", isLocalOnly: true},
		"unusual-names":        {prepare: runGit("branch caf\xe9\xe9", "branch a\u00a0b"), expectedBranch: "trunk"},
		"non-utf8-head":        {prepare: runGit("checkout -b caf\xe9"), expectedError: "is not UTF-8"},
		"lfs":                  {prepare: addOldPointer, expectedError: "1 Git LFS pointers"},
		"lfs-allowed":          {prepare: addOldPointer, flags: []string{"--allow-lfs-pointers"}, expectedBranch: "trunk"},
		"lfs-quoted": {expectedBranch: "trunk", prepare: func(source *testcluster.WorkTree) {
			source.CommitFile("README", append([]byte("A pointer:\n"), lfsPointer...))
		}},
		"one-refused-ref": {expectedError: "refs/heads/aaa", prepare: runGit("branch " + strings.Repeat(strings.Repeat("a", 200)+"/", 6) + "b")},
		"broken-ref": {expectedError: "refs/heads/broken", isLocalOnly: true, prepare: func(source *testcluster.WorkTree) {
			require.NoError(t, os.WriteFile(filepath.Join(source.Directory, ".git/refs/heads/broken"), []byte("junk\n"), 0o600))
		}},
		"rewritten-url": {expectedBranch: "trunk", isLocalOnly: true, prepare: func(source *testcluster.WorkTree) {
			other := testcluster.NewWorkTree(t, "--bare")
			source.RunGit("config", "url."+other.Directory+".pushInsteadOf", f.Nodes[0].URL+"/local/rewritten-url.git")
		}},
	} {
		source := testcluster.NewWorkTree(t, "--initial-branch=trunk")
		source.CommitFile("a", []byte("a"))
		test.prepare(source)
		locations := map[string]string{"local/" + name: source.Directory}
		if !test.isLocalOnly {
			locations["url/"+name] = "file://" + source.Directory
		}
		for repository, location := range locations {
			t.Run(repository, func(t *testing.T) {
				cli := commandLine{t, f.newCommandLine().environment}
				arguments := append([]string{"repo", "import", location, repository}, test.flags...)
				if test.expectedError != "" {
					cli.requireFailure(test.expectedError, arguments...)
					cli.requireFailure("not exist", "repo", "show", repository)
					return
				}
				imported := runJSON[api.Repository](cli, arguments...)
				clone := testcluster.CloneWorkTree(t, imported.GetAuthenticatedRemote())
				require.Equal(t, test.expectedBranch, clone.RunGit("branch", "--show-current"))
				require.Equal(t, source.RunGit("rev-parse", "HEAD"), clone.RunGit("rev-parse", "HEAD"))
			})
		}
	}
}

func TestImport_emptyPartialAndOverriddenSource(t *testing.T) {
	cli := startFixture(t).newCommandLine()
	source := testcluster.NewWorkTree(t, "--object-format=sha256", "--initial-branch=trunk")
	empty := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/empty")
	require.Equal(t, "sha256 main", empty.ObjectFormat+" "+empty.DefaultBranch)

	source.CommitFile("a", []byte("old"))
	source.CommitFile("a", []byte("new"))
	source.RunGit("config", "uploadpack.allowFilter", "true")
	partial := testcluster.CloneWorkTree(t, "file://"+source.Directory, "--filter=blob:none", "--no-checkout")
	cli.requireFailure("partial clone", "repo", "import", partial.Directory, "team/partial")

	// Git sets this variable for hooks.
	cli.environment = append(cli.environment, "GIT_DIR="+testcluster.NewWorkTree(t, "--bare").Directory)
	imported := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app")
	require.Equal(t, source.RunGit("ls-remote", "."), source.RunGit("ls-remote", imported.GetAuthenticatedRemote()))
}

func TestImport_distinguishesRefNamesThatAreNotUTF8(t *testing.T) {
	cli := startFixture(t).newCommandLine()
	source := testcluster.NewWorkTree(t)
	source.CommitFile("a", []byte("a"))
	source.RunGit("branch", "caf\xe8")
	source.RunGit("branch", "caf\xe9")

	// This git omits one of the two branches from a push, and succeeds.
	gitPath, err := exec.LookPath("git")
	require.NoError(t, err)
	directory := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *--porcelain*) %[1]q -C %[2]q branch -D 'caf\xe8' >&2;; esac\nexec %[1]q \"$@\"\n", gitPath, source.Directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "git"), []byte(script), 0o700))
	cli.environment = append(cli.environment, "PATH="+directory+":"+os.Getenv("PATH"))
	cli.requireFailure("1 refs are missing", "repo", "import", source.Directory, "team/names")
}

func TestImport_clonesAURLWithTheOptionsOfGit231(t *testing.T) {
	f := startFixture(t)
	cli, source := f.newCommandLine(), testcluster.NewWorkTree(t)
	source.CommitFile("a", []byte("a"))
	source.RunGit("notes", "add", "--message=note")

	gitPath, err := exec.LookPath("git")
	require.NoError(t, err)
	directory := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *--bare*--origin*) exit 128;; esac\nexec %q -c clone.defaultRemoteName=upstream \"$@\"\n", gitPath)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "git"), []byte(script), 0o700))
	cli.environment = append(cli.environment, "PATH="+directory+":"+os.Getenv("PATH"))
	cli.runCommand("repo", "import", "file://"+source.Directory, "team/imported")
	require.Contains(t, source.RunGit("ls-remote", f.Nodes[0].GetRemote("team/imported")), "refs/notes/commits")
}
