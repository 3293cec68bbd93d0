package test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/test/testcluster"
)

func TestFetchProtocol(t *testing.T) {
	t.Parallel()
	cases := map[string]func(*protocolFixture){
		"unborn-head":       checkUnbornHead,
		"unshallow-tags":    checkUnshallowFollowsTags,
		"version-2-options": checkVersion2Options,
		"clone-revision":    checkCloneRevision,
	}
	for name, runCase := range map[string]func(*protocolFixture){
		"negotiation":           checkLongNegotiation,
		"deepen":                checkDeepen,
		"deepen-since-epoch":    checkDeepenSinceEpoch,
		"unshallow-cherry-pick": checkUnshallowWithCherryPick,
		"lazy-fetch":            checkLazyFetch,
		"include-tag":           checkIncludeTag,
		"former-tip":            checkFormerTipByID,
		"fork-isolation":        checkForkIsolation,
		"restricted-fork":       checkRestrictedFork,
	} {
		for _, version := range []string{"0", "2"} {
			cases[name+"-v"+version] = func(f *protocolFixture) {
				f.RunGit("config", "protocol.version", version)
				runCase(f)
			}
		}
	}
	runProtocolCases(t, cases)
}

// cloneRemote returns a clone that uses the protocol version of the fixture's client.
func (f *protocolFixture) cloneRemote(remote string, options ...string) *testcluster.WorkTree {
	return testcluster.CloneWorkTree(f, remote, append(options, "--config=protocol.version="+f.RunGit("config", "protocol.version"))...)
}

// Git 2.34 to 2.43 omit the tag if their v2 request is answered in v0.
func checkUnshallowFollowsTags(f *protocolFixture) {
	f.RunGit("tag", "--message=Version 1", "v1", f.commits[1])
	f.RunGit("push", "origin", "v1")
	client := testcluster.CloneWorkTree(f, f.remote, "--depth=1")
	client.RunGit("fetch", "--unshallow")
	require.Equal(f, "v1", client.RunGit("tag"))
}

func checkVersion2Options(f *protocolFixture) {
	client := testcluster.CloneWorkTree(f, f.remote, "--server-option=key=value")
	client.RunGit("fetch", "--server-option=first", "--server-option=second")
	require.Contains(f, client.RunGit("fetch", "--negotiate-only", "--negotiation-tip=HEAD", "origin"), f.commits[2])
}

func checkCloneRevision(f *protocolFixture) {
	client := testcluster.NewEmptyDirectory(f)
	command := exec.CommandContext(f.Context(), findClientInstallation(f.T)+"/conda/bin/git", "clone", "--revision="+f.commits[1], f.remote, client.Directory)
	command.Env = gittest.BuildEnvironment()
	output, err := command.CombinedOutput()
	require.NoError(f, err, "%s", output)
	require.Equal(f, f.commits[1], client.RunGit("rev-parse", "HEAD"))
}

func checkDeepenSinceEpoch(f *protocolFixture) {
	client := f.cloneRemote(f.remote, "--depth=1")
	client.RunGit("fetch", "--shallow-since=@0 +0000")
	require.Equal(f, "3", client.RunGit("rev-list", "--count", "HEAD"))
}

// The history is a derived pack with a delta on the client's version of the file, which the cherry-pick also adds.
func checkUnshallowWithCherryPick(f *protocolFixture) {
	for index := range 300 {
		require.NoError(f, os.WriteFile(filepath.Join(f.Directory, fmt.Sprint("file", index)), []byte(fmt.Sprint(index)), 0o644))
	}
	f.RunGit("add", ".")
	f.CommitFile("shortened", testcluster.GenerateBytes(2, 6000))
	f.CommitFile("shortened", testcluster.GenerateBytes(2, 5000))
	f.RunGit("push")
	f.RunGit("switch", "--create", "topic", "main~1")
	f.RunGit("cherry-pick", "-x", "main")
	f.RunGit("push", "origin", "topic")
	client := f.cloneRemote(f.remote, "--depth=1")
	client.RunGit("-c", "fetch.unpackLimit=1", "fetch", "--unshallow", "origin", "+refs/heads/*:refs/remotes/origin/*")
	client.RunGit("fsck", "--full")
	require.Equal(f, f.RunGit("rev-list", "topic"), client.RunGit("rev-list", "origin/topic"))
}

func checkUnbornHead(f *protocolFixture) {
	f.node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: f.name + "-empty", DefaultBranch: "trunk"}, nil)
	remote := f.node.GetRemote(f.name + "-empty")
	require.Equal(f, "refs/heads/trunk", testcluster.CloneWorkTree(f, remote).RunGit("symbolic-ref", "HEAD"))
	f.RunGit("push", remote, "main")
	clone := testcluster.CloneWorkTree(f, remote)
	require.Equal(f, "refs/heads/trunk", clone.RunGit("symbolic-ref", "HEAD"))
	require.Equal(f, f.commits[2], clone.RunGit("rev-parse", "origin/main"))
}

func checkLongNegotiation(f *protocolFixture) {
	client := f.cloneRemote(f.remote)
	for index := range 60 {
		client.RunGit("commit", "--allow-empty", fmt.Sprint("--message=Unpushed ", index))
	}
	client.RunGit("update-ref", "-d", "refs/remotes/origin/main")
	commit := f.CommitFile("new", []byte("new"))
	f.RunGit("push")
	trace := client.TraceGit("fetch", "--progress")
	require.Contains(f, trace, "Send header: Content-Encoding: gzip")
	require.Contains(f, trace, "remote: Enumerating objects: 3, done.")
	require.Equal(f, commit, client.RunGit("rev-parse", "origin/main"))
}

func checkDeepen(f *protocolFixture) {
	f.RunGit("tag", "v1", f.commits[0])
	f.CommitFile("fourth", nil)
	f.RunGit("push", "origin", "main", "v1")
	client := f.cloneRemote(f.remote, "--depth=1")
	for index, option := range []string{"--quiet", "--deepen=1", "--shallow-exclude=v1", "--unshallow"} {
		client.RunGit("fetch", option)
		require.Equal(f, fmt.Sprint(index+1), client.RunGit("rev-list", "--count", "HEAD"), option)
		client.RunGit("fsck", "--full")
	}
	requireGitFailure(f, client, "no commits selected", "fetch", "--shallow-since=4000000000")
}

func checkLazyFetch(f *protocolFixture) {
	for _, filter := range []string{"blob:none", "blob:limit=1k", "tree:0"} {
		client := f.cloneRemote(f.remote, "--filter="+filter)
		require.Equal(f, 2, strings.Count(client.RunGit("rev-list", "--objects", "--missing=print", "HEAD"), "?"), filter)
		require.Equal(f, "4000", client.RunGit("cat-file", "-s", "HEAD~2:directory/file"))
	}
	client := f.cloneRemote(f.remote, "--filter=blob:limit=1m")
	for index := range 2 {
		f.CommitFile("directory/file", testcluster.GenerateBytes(1, 4100+index))
		f.RunGit("push")
	}
	require.NotContains(f, client.TraceGit("fetch"), "want "+f.RunGit("rev-parse", "HEAD~1:directory/file"))
	requireGitFailure(f, testcluster.NewEmptyDirectory(f), `filter "tree:2" is not supported`, "clone", "--filter=tree:2", f.remote)
}

func checkIncludeTag(f *protocolFixture) {
	client := f.cloneRemote(f.remote)
	f.CommitFile("tagged", nil)
	f.RunGit("tag", "--message=Version 1", "v1")
	f.CommitFile("newer", nil)
	f.RunGit("push", "origin", "main", "v1")
	tag := f.RunGit("rev-parse", "v1")
	require.NotContains(f, client.TraceGit("fetch"), "want "+tag)
	require.Equal(f, tag, client.RunGit("rev-parse", "v1"))
}

func checkFormerTipByID(f *protocolFixture) {
	f.RunGit("push", "--force", "origin", "main~2:main")
	client := f.cloneRemote(f.remote)
	client.RunGit("fetch", "origin", f.commits[2])
	require.Equal(f, f.commits[2], client.RunGit("rev-parse", "FETCH_HEAD"))
}

// requireUnfetchable checks that remote refuses the commit, tree and file of the fixture's HEAD.
func (f *protocolFixture) requireUnfetchable(remote string) {
	client := testcluster.NewWorkTree(f)
	client.RunGit("config", "protocol.version", f.RunGit("config", "protocol.version"))
	for _, id := range strings.Fields(f.RunGit("rev-parse", "HEAD", "HEAD^{tree}", "HEAD:directory/file")) {
		require.NotContains(f, client.RunGit("ls-remote", remote), id)
		requireGitFailure(f, client, "not our ref "+id, "fetch", remote, id)
	}
}

func checkForkIsolation(f *protocolFixture) {
	f.node.ForkRepository(f.name, f.name+"-fork")
	remotes := []string{f.remote, f.node.GetRemote(f.name + "-fork")}
	for index, remote := range remotes {
		f.RunGit("reset", "--hard", f.commits[2])
		f.CommitFile("directory/file", []byte(remote))
		f.RunGit("push", remote, "main")
		f.requireUnfetchable(remotes[1-index])
	}
}

func checkRestrictedFork(f *protocolFixture) {
	f.node.Call(http.MethodPost, "/v1/repos/"+f.name+"/forks", api.ForkRequest{Name: f.name + "-fork", Commit: f.commits[1]}, nil)
	f.node.ForkRepository(f.name+"-fork", f.name+"-descendant")
	for _, name := range []string{f.name + "-fork", f.name + "-descendant"} {
		remote := f.node.GetRemote(name)
		f.requireUnfetchable(remote)
		client := f.cloneRemote(remote)
		require.Equal(f, f.commits[1], client.RunGit("rev-parse", "HEAD"))
		require.Empty(f, client.RunGit("fsck", "--full", "--unreachable"))
		f.RunGit("push", remote, "main")
		require.Equal(f, f.commits[2], f.cloneRemote(remote).RunGit("rev-parse", "HEAD"))
	}
}
