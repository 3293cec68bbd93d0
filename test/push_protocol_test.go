package test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// protocolFixture is a repository with three commits on main, and the client that pushed them.
type protocolFixture struct {
	*testing.T
	*testcluster.WorkTree
	node         *testcluster.Node
	name, remote string
	commits      []string
}

// runProtocolCases runs each case in parallel on its own repository of one cluster.
func runProtocolCases(t *testing.T, cases map[string]func(*protocolFixture)) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for name, runCase := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &protocolFixture{T: t, WorkTree: testcluster.NewWorkTree(t), node: cluster.Nodes[len(name)%3], name: "protocol/" + name}
			f.node.CreateRepository(f.name)
			f.remote = f.node.GetRemote(f.name)
			f.RunGit("remote", "add", "origin", f.remote)
			for index := range 3 {
				f.commits = append(f.commits, f.CommitFile("directory/file", testcluster.GenerateBytes(1, 4000+index)))
			}
			f.RunGit("push", "--set-upstream", "origin", "main")
			runCase(f)
		})
	}
}

// getRemoteID returns the server's value of a ref, or "" if the ref does not exist.
func (f *protocolFixture) getRemoteID(name string) string {
	id, _, _ := strings.Cut(f.RunGit("ls-remote", "origin", name), "\t")
	return id
}

func requireGitFailure(t testing.TB, client *testcluster.WorkTree, expectedMessage string, arguments ...string) {
	t.Helper()
	_, err := client.TryGit(arguments...)
	require.ErrorContains(t, err, expectedMessage)
}

func TestPushProtocol(t *testing.T) {
	runProtocolCases(t, map[string]func(*protocolFixture){
		"empty-pack-and-delete":   checkEmptyPackAndDelete,
		"atomic":                  checkAtomicPush,
		"push-options":            checkPushOptions,
		"shallow-client":          checkShallowPush,
		"former-tips":             checkFormerTips,
		"negotiation":             checkPushNegotiation,
		"directory-file-conflict": checkDirectoryFileConflict,
		"tags-and-notes":          checkTagsAndNotes,
		"probe":                   checkProbe,
		"lost-compare-and-swap":   checkLostCompareAndSwap,
		"sha256":                  checkSHA256,
	})
}

func checkEmptyPackAndDelete(f *protocolFixture) {
	f.RunGit("push", "origin", "main~2:refs/heads/PACK")
	require.Equal(f, f.commits[0], f.getRemoteID("PACK"))
	f.RunGit("push", "origin", ":PACK")
	require.Empty(f, f.getRemoteID("PACK"))
	requireGitFailure(f, f.WorkTree, "[remote rejected]", "push", "origin", ":main")
	requireGitFailure(f, f.WorkTree, "[remote rejected]", "push", "origin", "main:refs/single")
	require.Equal(f, f.commits[2], f.getRemoteID("main"))
}

func checkAtomicPush(f *protocolFixture) {
	arguments := []string{"push", "origin", "main:refs/heads/valid", "main^{tree}:refs/heads/tree"}
	requireGitFailure(f, f.WorkTree, "[remote rejected] main -> valid", append(arguments, "--atomic")...)
	require.Empty(f, f.getRemoteID("valid"))
	requireGitFailure(f, f.WorkTree, "[remote rejected]", arguments...)
	require.Equal(f, f.commits[2], f.getRemoteID("valid"))
	require.Empty(f, f.getRemoteID("tree"))
}

func checkPushOptions(f *protocolFixture) {
	commit := f.CommitFile("new", nil)
	f.RunGit("push", "--push-option=ci.skip", "--push-option=PACK")
	require.Equal(f, commit, f.getRemoteID("main"))
}

func checkShallowPush(f *protocolFixture) {
	shallow := testcluster.CloneWorkTree(f, f.remote, "--depth=1")
	commit := shallow.CommitFile("new", nil)
	shallow.RunGit("push")
	require.Equal(f, commit, f.getRemoteID("main"))

	f.node.CreateRepository(f.name + "-empty")
	requireGitFailure(f, shallow, "shallow update not allowed", "push", f.node.GetRemote(f.name+"-empty"), "main")
}

// checkFormerTips pushes from a client that has none of the current tips.
func checkFormerTips(f *protocolFixture) {
	stale := testcluster.CloneWorkTree(f, f.remote)
	stale.CommitFile("stale", []byte("stale"))
	f.node.ForkRepository(f.name, f.name+"-fork")
	f.CommitFile("new", nil)
	for _, remote := range []string{f.remote, f.node.GetRemote(f.name + "-fork")} {
		f.RunGit("push", remote, "main")
		require.Contains(f, stale.TraceGit("push", "--progress", remote, "main:topic"), "Total 3 ")
	}
}

func checkPushNegotiation(f *protocolFixture) {
	f.RunGit("branch", "old", "main~1")
	stale := testcluster.CloneWorkTree(f, "file://"+f.Directory, "--single-branch", "--branch=old")
	stale.CommitFile("stale", []byte("stale"))
	// Git 2.56 does not pass the credentials in a URL to the process that negotiates.
	remote, err := url.Parse(f.remote)
	require.NoError(f, err)
	token, _ := remote.User.Password()
	stale.RunGit("config", "http.extraHeader", "Authorization: Bearer "+token)
	require.Contains(f, stale.TraceGit("-c", "push.negotiate=true", "push", "--progress", f.remote, "old"), "Total 3 ")
}

func checkDirectoryFileConflict(f *protocolFixture) {
	f.RunGit("push", "origin", "main:refs/heads/a", "main:refs/heads/b/c")
	requireGitFailure(f, f.WorkTree, "[remote rejected]", "push", f.remote, "main:refs/heads/a/b")
	requireGitFailure(f, f.WorkTree, "[remote rejected]", "push", f.remote, "main:refs/heads/b")
	requireGitFailure(f, f.WorkTree, "[remote rejected]", "push", f.remote, "main:refs/heads/d", "main:refs/heads/d/e")
	f.RunGit("push", f.remote, ":refs/heads/a", "main:refs/heads/a/b")
	require.Equal(f, f.commits[2], testcluster.CloneWorkTree(f, f.remote).RunGit("rev-parse", "origin/a/b"))
}

func checkTagsAndNotes(f *protocolFixture) {
	f.RunGit("tag", "lightweight")
	f.RunGit("tag", "--message=Commit", "annotated", "main~1")
	f.RunGit("tag", "--message=Tag", "nested", "annotated")
	f.RunGit("tag", "--message=Blob", "blob", "main:directory/file")
	f.RunGit("notes", "add", "--message=Note")
	f.RunGit("push", "--mirror", f.remote)
	require.Equal(f, f.RunGit("ls-remote", "."), f.RunGit("ls-remote", "origin"))
	mirror := testcluster.CloneWorkTree(f, f.remote, "--mirror")
	require.Equal(f, "Note", mirror.RunGit("notes", "show"))
	mirror.RunGit("fsck", "--full")
}

func checkProbe(f *protocolFixture) {
	commit := f.CommitFile("large", testcluster.GenerateBytes(2, 2<<20))
	trace := f.TraceGit("push")
	require.Contains(f, trace, "Content-Length: 4\n")
	require.Contains(f, trace, "Send header: Transfer-Encoding: chunked")
	require.Equal(f, commit, f.getRemoteID("main"))
}

// checkLostCompareAndSwap lets another client push between the advertisement and the update.
func checkLostCompareAndSwap(f *protocolFixture) {
	loser := testcluster.CloneWorkTree(f, f.remote)
	loser.CommitFile("loser", nil)
	winningCommit := f.CommitFile("winner", nil)
	hook := fmt.Sprintf("#!/bin/sh\ngit --git-dir=%q push\n", filepath.Join(f.Directory, ".git"))
	require.NoError(f, os.WriteFile(filepath.Join(loser.Directory, ".git", "hooks", "pre-push"), []byte(hook), 0o755))
	requireGitFailure(f, loser, "main -> main (fetch first)", "push")
	require.Equal(f, winningCommit, f.getRemoteID("main"))
}

func checkSHA256(f *protocolFixture) {
	f.node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: f.name + "-new", ObjectFormat: "sha256"}, nil)
	remote := f.node.GetRemote(f.name + "-new")
	requireGitFailure(f, f.WorkTree, "hash algorithm", "push", remote, "main")
	client := testcluster.NewWorkTree(f, "--object-format=sha256")
	commit := client.CommitFile("file", nil)
	client.RunGit("push", remote, "main")
	require.Equal(f, commit, testcluster.CloneWorkTree(f, remote).RunGit("rev-parse", "HEAD"))
}
