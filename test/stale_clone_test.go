package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

func TestLanding_staleShallowCloneUploadsOnlyItsChange(t *testing.T) {
	t.Parallel()
	const name = "team/app"
	installation := findClientInstallation(t)
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	node := cluster.Nodes[0]
	node.CreateRepository(name)
	upstream := gittest.NewRepository(t, object.SHA1)
	upstream.AddCommits(2, 200, 200)
	upstream.RunGit("push", node.GetRemote(name), "main")
	var clients []gitClient
	for _, clientName := range []string{"system-git", "newest-git", "dulwich"} {
		client := gitClient{testcluster.NewEmptyDirectory(t), clientName, installation}
		client.runOperation(t, "shallow-clone", node.GetRemote(name))
		clients = append(clients, client)
	}
	for range 20 {
		upstream.AddCommits(30, 1, 200)
		upstream.RunGit("push", node.GetRemote(name), "main")
	}
	for id := range strings.FieldsSeq(upstream.RunGit("rev-list", "-600", "main")) {
		response := node.Send(http.MethodPost, "/"+name+".git/git-upload-pack", "0032want "+id+"\n000ddeepen 1\n00000009done\n")
		require.Contains(t, string(response.Body), "PACK")
	}

	// A cloned commit that a collection removes must not stay advertised, or its push would omit it.
	removed := testcluster.CloneWorkTree(t, node.GetRemote(name))
	removed.CommitFile("removed", []byte("removed\n"))
	removed.RunGit("push", "origin", "HEAD:refs/heads/topic")
	testcluster.CloneWorkTree(t, node.GetRemote(name), "--depth=1", "--branch=topic")
	removed.RunGit("push", "origin", ":topic")
	node.Call(http.MethodPost, "/v1/repos/"+name+"/gc", `{"prune": "now"}`, nil)
	cluster.GetOwner(name).Stop()
	node = cluster.GetRunningNode()
	removed.RunGit("push", node.GetRemote(name), "HEAD:refs/heads/topic")

	target, err := url.Parse(node.URL)
	require.NoError(t, err)
	var uploadedBytes atomic.Int64
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		if request.In.Method == http.MethodPost {
			dump, _ := httputil.DumpRequest(request.Out, true) // A failed read also fails the push.
			uploadedBytes.Add(int64(len(dump)))
		}
	}})
	defer proxy.Close()
	for _, client := range clients {
		client.CommitFile(client.name, []byte("result\n"))
		client.runOperation(t, "land", testcluster.NewClient(t, proxy.URL, cluster.AdminToken).GetRemote(name))
		t.Logf("%s uploaded %d bytes", client.name, uploadedBytes.Load())
		require.Less(t, uploadedBytes.Swap(0), int64(2000), client.name)
		node.Call(http.MethodGet, fmt.Sprint("/v1/repos/", name, "/raw?path=", client.name), nil, nil)
	}
}

func TestLanding_agentThatNeverPullsDoesNotUploadALargeCommitAgain(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1}).Nodes[0]
	for _, landing := range []string{api.LandingMerge, api.LandingRebase} {
		name := "team/" + landing
		node.CreateRepository(name)
		node.Call(http.MethodPatch, "/v1/repos/"+name, `{"landing": "`+landing+`"}`, nil)
		upstream := gittest.NewRepository(t, object.SHA1)
		upstream.AddCommits(1, 1, 1)
		upstream.RunGit("push", node.GetRemote(name), "main")
		agent := testcluster.CloneWorkTree(t, node.GetRemote(name))
		upstream.AddCommits(1, 1, 1)
		upstream.RunGit("push", node.GetRemote(name), "main")
		// The last pack is spooled, and the others travel in the log.
		for index, size := range []int{100_000, 100_000, 2_000_000} {
			id := agent.CommitFile(fmt.Sprint("large", index), testcluster.GenerateBytes(uint64(index), size))
			agent.RunGit("push", "origin", "HEAD:refs/land/main")
			require.Eventually(t, func() bool {
				return strings.Contains(string(node.Send(http.MethodGet, "/"+name+".git/info/refs?service=git-receive-pack", "").Body), id+" .have")
			}, 30*time.Second, 10*time.Millisecond, "%s of %s is not advertised", id, name)
		}
		var repository api.Repository
		node.Call(http.MethodGet, "/v1/repos/"+name, nil, &repository)
		require.Less(t, repository.SizeBytes, int64(2_290_000), name)

		// The prune removes the sources of replayed commits, which the next landing must then send again.
		node.Call(http.MethodPost, "/v1/repos/"+name+"/gc", `{"prune": "now"}`, nil)
		agent.CommitFile("last", nil)
		agent.RunGit("push", "origin", "HEAD:refs/land/main")
		testcluster.CloneWorkTree(t, node.GetRemote(name)).RunGit("fsck", "--full")
	}
}
