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

	"github.com/stretchr/testify/require"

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
