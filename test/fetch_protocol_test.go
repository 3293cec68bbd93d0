package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestFetchProtocol(t *testing.T) {
	cases := map[string]func(*protocolFixture){"unborn-head": checkUnbornHead}
	for name, runCase := range map[string]func(*protocolFixture){
		"negotiation":     checkLongNegotiation,
		"deepen":          checkDeepen,
		"lazy-fetch":      checkLazyFetch,
		"include-tag":     checkIncludeTag,
		"former-tip":      checkFormerTipByID,
		"fork-isolation":  checkForkIsolation,
		"restricted-fork": checkRestrictedFork,
	} {
		cases[name+"-v0"] = runCase
		cases[name+"-v2"] = func(f *protocolFixture) {
			f.forceProtocolV2()
			runCase(f)
		}
	}
	runProtocolCases(t, cases)
}

// addPaddingRefs creates more refs than gitfleet answers a v2 client with in protocol v0.
func addPaddingRefs(t testing.TB, gitDirectory, id string) {
	const refCount = 100
	require.NoError(t, os.Mkdir(filepath.Join(gitDirectory, "refs", "padding"), 0o755))
	for index := range refCount {
		require.NoError(t, os.WriteFile(filepath.Join(gitDirectory, "refs", "padding", fmt.Sprint(index)), []byte(id+"\n"), 0o644))
	}
}

func (f *protocolFixture) forceProtocolV2() {
	addPaddingRefs(f, filepath.Join(f.Directory, ".git"), f.commits[0])
	f.RunGit("push", "origin", "refs/padding/*:refs/padding/*")
	require.Contains(f, f.TraceGit("ls-remote", "origin"), "command=ls-refs")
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
	client := testcluster.CloneWorkTree(f, f.remote)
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
	client := testcluster.CloneWorkTree(f, f.remote, "--depth=1")
	for index, option := range []string{"--quiet", "--deepen=1", "--shallow-exclude=v1", "--unshallow"} {
		client.RunGit("fetch", option)
		require.Equal(f, fmt.Sprint(index+1), client.RunGit("rev-list", "--count", "HEAD"), option)
		client.RunGit("fsck", "--full")
	}
	requireGitFailure(f, client, "no commits selected", "fetch", "--shallow-since=4000000000")
}

func checkLazyFetch(f *protocolFixture) {
	for _, filter := range []string{"blob:none", "blob:limit=1k", "tree:0"} {
		client := testcluster.CloneWorkTree(f, f.remote, "--filter="+filter)
		require.Equal(f, 2, strings.Count(client.RunGit("rev-list", "--objects", "--missing=print", "HEAD"), "?"), filter)
		require.Equal(f, "4000", client.RunGit("cat-file", "-s", "HEAD~2:directory/file"))
	}
	client := testcluster.CloneWorkTree(f, f.remote, "--filter=blob:limit=1m")
	for index := range 2 {
		f.CommitFile("directory/file", testcluster.GenerateBytes(1, 4100+index))
		f.RunGit("push")
	}
	require.NotContains(f, client.TraceGit("fetch"), "want "+f.RunGit("rev-parse", "HEAD~1:directory/file"))
	requireGitFailure(f, testcluster.NewEmptyDirectory(f), `filter "tree:2" is not supported`, "clone", "--filter=tree:2", f.remote)
}

func checkIncludeTag(f *protocolFixture) {
	client := testcluster.CloneWorkTree(f, f.remote)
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
	client := testcluster.CloneWorkTree(f, f.remote)
	client.RunGit("fetch", "origin", f.commits[2])
	require.Equal(f, f.commits[2], client.RunGit("rev-parse", "FETCH_HEAD"))
}

// requireUnfetchable checks that remote refuses the commit, tree and file of the fixture's HEAD.
func (f *protocolFixture) requireUnfetchable(remote string) {
	client := testcluster.NewWorkTree(f)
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
		client := testcluster.CloneWorkTree(f, remote)
		require.Equal(f, f.commits[1], client.RunGit("rev-parse", "HEAD"))
		require.Empty(f, client.RunGit("fsck", "--full", "--unreachable"))
		f.RunGit("push", remote, "main")
		require.Equal(f, f.commits[2], testcluster.CloneWorkTree(f, remote).RunGit("rev-parse", "HEAD"))
	}
}
