package product

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// requestsAtLimits has the requests whose sizes an intermediary could refuse. Each gets a repository with a commit on main.
var requestsAtLimits = map[string]func(t *testing.T, client *testcluster.Client, name string){
	"lfs-object": func(t *testing.T, client *testcluster.Client, name string) {
		content := testcluster.GenerateBytes(1, 12<<20)
		pointer := testcluster.NewLFSPointer(content)
		require.NoError(t, client.TryUploadLFSObject(name, pointer, content))
		downloaded, err := client.TryDownloadLFSObject(name, pointer)
		require.NoError(t, err)
		require.Equal(t, pointer, testcluster.NewLFSPointer(downloaded))
	},
	"git-lfs": func(t *testing.T, client *testcluster.Client, name string) {
		source := testcluster.NewLFSWorkTree(t)
		source.CommitFile("model.bin", testcluster.GenerateBytes(2, 2<<20))
		source.RunGit("push", client.GetRemote(name), "HEAD:refs/heads/model")
		require.Len(t, client.Send(http.MethodGet, "/v1/repos/"+name+"/raw?ref=model&path=model.bin&lfs=true", nil).Body, 2<<20)
	},
	"chunked-push": func(t *testing.T, client *testcluster.Client, name string) {
		source := testcluster.NewWorkTree(t)
		expected := source.CommitFile("large", testcluster.GenerateBytes(3, 3<<20))
		source.RunGit("push", client.GetRemote(name), "HEAD:refs/heads/large")
		require.Equal(t, expected, testcluster.CloneWorkTree(t, client.GetRemote(name), "--branch=large").RunGit("rev-parse", "HEAD"))
	},
	"commit-body": func(t *testing.T, client *testcluster.Client, name string) {
		content := strings.Repeat("x", 8<<20-1000)
		commitFile(client, name, "large", content)
		require.Len(t, client.Send(http.MethodGet, "/v1/repos/"+name+"/raw?path=large", nil).Body, len(content))
	},
	"escaped-path-and-ref": func(t *testing.T, client *testcluster.Client, name string) {
		component := strings.Repeat("é", 124)
		path, ref := strings.Repeat(component+"/", 16)+strings.Repeat("é", 56), "refs/heads/"+strings.Repeat(component+"/", 4)+strings.Repeat("x", 17)
		require.Equal(t, []int{4096, 1024}, []int{len(path), len(ref)})
		id := commitFile(client, name, path, "content")
		refPath := "/v1/repos/" + name + "/refs/" + (&url.URL{Path: ref}).EscapedPath()
		client.Call(http.MethodPut, refPath, map[string]any{"target": id, "expected_id": nil}, nil)
		require.Equal(t, "content", string(client.Send(http.MethodGet, "/v1/repos/"+name+"/raw?"+url.Values{"ref": {ref}, "path": {path}}.Encode(), nil).Body))
		client.Call(http.MethodDelete, refPath+"?expected_id="+id, nil, nil)
	},
	"headers": func(t *testing.T, client *testcluster.Client, name string) {
		response, err := client.TrySend(http.MethodGet, "/v1/repos/"+name, nil, http.Header{"X-Padding": {strings.Repeat("x", 63<<10)}})
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
	},
	"json-body": func(_ *testing.T, client *testcluster.Client, name string) {
		body := `{"value": "1"}`
		client.Call(http.MethodPut, "/v1/repos/"+name+"/labels/run", body+strings.Repeat(" ", 64<<10-len(body)), nil)
	},
	"fork-refs": func(_ *testing.T, client *testcluster.Client, name string) {
		id, refs := commitFile(client, name, "file", "content"), map[string]string{}
		for index := range 9999 {
			refs[fmt.Sprintf("refs/tags/%0140d", index)] = id
		}
		refs["refs/heads/main"] = id
		client.Call(http.MethodPost, "/v1/repos/"+name+"/forks", api.ForkRequest{Name: name + "-fork", Refs: refs}, nil)
	},
	"token-grants": func(t *testing.T, client *testcluster.Client, name string) {
		input := api.TokenRequest{Repo: name, Access: api.AccessWrite}
		for index := range 32 {
			input.ReadRepos = append(input.ReadRepos, fmt.Sprintf("%0100d/%0100d", 1, index))
			input.PushRepos = append(input.PushRepos, fmt.Sprintf("%0100d/%0100d", 2, index))
		}
		for _, granted := range append(input.ReadRepos, input.PushRepos...) {
			_ = client.TryCall(http.MethodPost, "/v1/repos", api.CreateRequest{Name: granted}, nil) // Another route may have created it.
		}
		var token api.Token
		client.Call(http.MethodPost, "/v1/tokens", input, &token)
		client.WithToken(token.Token).Call(http.MethodGet, "/v1/repos/"+name, nil, nil)
		testcluster.CloneWorkTree(t, client.WithToken(token.Token).GetRemote(name))
	},
}

func commitFile(client *testcluster.Client, name, path, content string) (id string) {
	var commit api.Commit
	client.Call(http.MethodPost, "/v1/repos/"+name+"/commits", api.CommitRequest{
		Land: true, Message: "Add a file", Author: api.Signature{Name: "Test", Email: "test@example.com"},
		Changes: []api.FileChange{{Path: path, Content: &content}},
	}, &commit)
	return commit.ID
}

func TestRequestsAtTheirLimits_succeedOnEveryRoute(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	node := f.Nodes[0]
	routes := map[string]string{"node": node.URL, "proxy": f.StartProxy(t, []string{node.URL}).URL}
	for _, program := range []string{"haproxy", "nginx"} {
		routes[program] = "http://" + testcluster.StartShippedProxy(t, program, "", getAddress(node)).Address
		routes["proxy-"+program] = f.StartProxy(t, []string{routes[program]}, "--direct=false").URL
	}
	for route, baseURL := range routes {
		for request, send := range requestsAtLimits {
			t.Run(route+"/"+request, func(t *testing.T) {
				client := testcluster.NewClient(t, baseURL, f.AdminToken)
				name := client.CreateRepository(route + "/" + request).Name
				client.Call(http.MethodPost, "/v1/repos/"+name+"/commits", newOrphanRequest("main", "README", "content"), nil)
				send(t, client, name)
			})
		}
	}
}
