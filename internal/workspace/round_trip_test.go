package workspace

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/propertytest"
)

var (
	randomPaths = []string{"a", "c", "dir", "dir/b", "dir/b/deep", "a/child", "-dash", ":(top)*", "sp ace\ttab\nline",
		"caf\xe9/\"quoted\\", "crlf.txt"}
	randomBranches = []string{"main", "topic", "topic/child", "caf\xe9"}
	// randomScripts use the path $P, the branch $B and the unique text $N. They may fail.
	randomScripts = []string{
		`create; echo $N > "./$P"`,
		`create; printf '%s\r\nmixed\n' $N > "./$P"`,
		`create; echo $N > "./$P"; git add -- "$P"; echo unstaged >> "./$P"`,
		`create; echo $N > "./$P"; chmod +x "./$P"; git add -N -- "$P"`,
		`create; : > "./$P"; git add -- "$P"`,
		`create; ln -s missing-$N "./$P"`,
		`create; mkdir "./$P"`,
		`create; echo $N > "./$P"; git add -A; git commit -m $N`,
		`test -f "./$P"; chmod +x "./$P"`,
		`rm -rf "./$P"`,
		`git rm -r --cached -- "$P"`,
		`git add -A`,
		`echo $N > ignored.log`,
		`echo $N > tracked-$N.log; git add -f tracked-$N.log`,
		`echo '* text=auto eol=crlf' > .gitattributes`,
		`git update-index --assume-unchanged -- "$P"`,
		`git update-index --skip-worktree -- "$P"`,
		`git checkout -b "$B"`,
		`git checkout --detach`,
		`git checkout --orphan "$B"`,
		`git branch -D "$B"`,
		`git add -A; git commit --allow-empty -m $N; git checkout --detach; create; echo theirs > "./$P"; git add -A
		 git commit -m theirs; theirs=$(git rev-parse HEAD); git checkout -; create; echo ours > "./$P"; git add -A
		 git commit -m ours; git merge $theirs || git merge --quit`,
	}
)

// TestMain lowers the default of -rapid.checks, because each round trip starts hundreds of processes.
func TestMain(m *testing.M) {
	if name := os.Getenv(commandVariable); name != "" {
		os.Exit(runCommand(name))
	}
	if err := flag.Set("rapid.checks", "15"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// changeRandomly runs a few scripts. The shell function create makes $P available for a new file.
func (s sandbox) changeRandomly(t *rapid.T, label string, scripts, paths []string) {
	const prologue = `create() { top=./${P%%/*}; test -d "$top" || rm -f "$top"; mkdir -p "$(dirname "./$P")"; rm -rf "./$P"; }; `
	for step := range rapid.IntRange(1, 10).Draw(t, "count") {
		_, _ = s.tryRun(prologue+rapid.SampledFrom(scripts).Draw(t, "script"), "GIT_LITERAL_PATHSPECS=1",
			"P="+rapid.SampledFrom(paths).Draw(t, "path"), "B="+rapid.SampledFrom(randomBranches).Draw(t, "branch"),
			fmt.Sprintf("N=%s-%d", label, step))
	}
}

func TestRestore_recreatesRandomWorkspaces(t *testing.T) {
	t.Parallel()
	prerequisite.SkipIfShort(t)
	parent := t.TempDir()
	propertytest.Check(t, func(t *rapid.T) {
		directory, err := os.MkdirTemp(parent, "")
		require.NoError(t, err)
		defer os.RemoveAll(directory)
		origin := newOrigin(t, directory, rapid.SampledFrom([]string{"sha1", "sha256"}).Draw(t, "format"))
		options := rapid.SampledFrom([]string{"", "--depth=1", "--filter=blob:none", "-c core.autocrlf=true"}).Draw(t, "options")
		first, second := origin.clone(options), origin.clone(options)

		first.changeRandomly(t, "first", randomScripts, randomPaths)
		firstSave := first.save()
		second.requireRestore(first, false)

		second.changeRandomly(t, "second", randomScripts, randomPaths)
		secondSave := second.save()
		require.Equal(t, firstSave.Commit, origin.run("git rev-parse "+secondSave.Ref+"^"))
		first.changeRandomly(t, "discarded", randomScripts, randomPaths)
		first.requireRestore(second, true)
	})
}

func TestFormat_survivesEncoding(t *testing.T) {
	t.Parallel()
	id := rapid.StringMatching(`[0-9a-f]{40}`)
	name := rapid.StringMatching(`refs/heads/[a-zé/]{1,8}`)
	propertytest.Check(t, func(t *rapid.T) {
		expected := manifest{
			head: rapid.OneOf(id, name).Draw(t, "head"), indexCommit: id.Draw(t, "index"),
			detailsCommit: rapid.OneOf(id, rapid.Just("")).Draw(t, "details"),
			filesCommit:   rapid.OneOf(id, rapid.Just("")).Draw(t, "files"), shallowCommits: rapid.SliceOfN(id, 1, 3).Draw(t, "shallow"),
			branches: rapid.MapOf(name, rapid.Custom(func(t *rapid.T) branch {
				return branch{id.Draw(t, "id"), rapid.OneOf(name, rapid.Just("")).Draw(t, "upstream")}
			})).Draw(t, "branches"),
		}
		actual, err := parseManifest(expected.encode())
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		expectedDetails := details{kindDirectory: rapid.SliceOfN(rapid.SampledFrom(randomPaths), 1, 5).Draw(t, "paths")}
		actualDetails, err := parseDetails(expectedDetails.encode())
		require.NoError(t, err)
		require.Equal(t, expectedDetails, actualDetails)
	})
}

func TestFormat_refusesInvalidInput(t *testing.T) {
	t.Parallel()
	id := strings.Repeat("1", 40)
	valid := manifest{head: id, indexCommit: id}.encode()
	for message, expectedError := range map[string]string{
		"An ordinary commit": "not written by",
		strings.Replace(valid, "version 3", "version 4", 1): "upgrade",
		valid + "branch refs/tags/v1 " + id:                 "invalid line",
		valid + "details --option":                          "invalid line",
		manifestPrefix + "1\nhead " + id:                    "lacks",
	} {
		_, err := parseManifest(message)
		require.ErrorContains(t, err, expectedError)
	}
	for _, record := range []string{"directory ../outside", "directory /root", "skip-worktree a/.GIT/hooks", "lfs-pointer 100644 00\t.git/config",
		"lfs-pointer 120000 00\ta", "unknown a", "conflict a", "filter filter=x\n* filter=y \ta", "filter filter=x diff=y \ta", "filter text \ta", "filter filter=x \t../a"} {
		_, err := parseDetails(record)
		require.ErrorContains(t, err, "invalid record")
	}
}
