package backup

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// listHolders searches namespace with the admin token, and requires that every repository was searched.
func (f *fixture) listHolders(namespace string, ids ...string) []string {
	f.t.Helper()
	result, err := f.admin.SearchObjects(f.t.Context(), namespace, ids)
	require.NoError(f.t, err)
	require.Empty(f.t, result.Unsearched)
	return result.Holders
}

// newNamespaceClient returns a client with a read token of namespace.
func (f *fixture) newNamespaceClient(namespace string) *testcluster.Client {
	token, err := f.admin.CreateToken(f.t.Context(), api.TokenRequest{Namespace: namespace, Access: api.AccessRead})
	require.NoError(f.t, err)
	return f.Nodes[0].WithToken(token.Token)
}

// searchInPages joins the pages of a search with the query parameter limit.
func searchInPages(t *testing.T, caller *testcluster.Client, namespace, limit string, ids ...string) (holders []string) {
	t.Helper()
	path := "/v1/namespaces/" + namespace + "/object-search?limit=" + limit
	for cursor := ""; ; {
		var page api.ObjectSearchPage
		caller.Call(http.MethodPost, path+cursor, api.ObjectSearchRequest{IDs: ids}, &page)
		require.Empty(t, page.Unsearched)
		if holders = append(holders, page.Holders...); page.NextCursor == "" {
			return holders
		}
		cursor = "&cursor=" + string(page.NextCursor)
	}
}

func TestSearchObjects_findsLiveRestorableAndHiddenCopies(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1, "--restore-window=1h"), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/early"})
	secretCommit := tree.CommitFile("secret", []byte("secret"))
	secretBlob := strings.TrimSpace(tree.RunGit("rev-parse", "HEAD:secret"))
	tree.RunGit("push", f.getRemote("team/base"), "HEAD:main")
	f.forkRepository("team/base", api.ForkRequest{Name: "team/hidden", Commit: firstCommit})
	f.forkRepository("team/base", api.ForkRequest{Name: "team/visible", Commit: secretCommit})
	f.forkRepository("team/base", api.ForkRequest{Name: "team2/fork"})
	f.Nodes[0].CreateRepository("team/unrelated")
	tree.RunGit("push", f.getRemote("team/unrelated"), "HEAD:main")
	// Only the oldest of the three repositories named team/a has the secret.
	for _, parent := range []string{"team/base", "team/early"} {
		f.forkRepository(parent, api.ForkRequest{Name: "team/a"})
		require.NoError(t, f.admin.DeleteRepository(t.Context(), "team/a"))
	}
	f.Nodes[0].CreateRepository("team/a")
	f.forkRepository("team/base", api.ForkRequest{Name: "team/a-deleted"})
	require.NoError(t, f.admin.DeleteRepository(t.Context(), "team/a-deleted"))
	f.forkRepository("team/base", api.ForkRequest{Name: "team/purged"})
	require.NoError(t, f.admin.PurgeRepository(t.Context(), "team/purged"))

	expected := []string{"team/a", "team/a-deleted", "team/base", "team/unrelated", "team/visible"}
	reader := f.newNamespaceClient("team")
	for _, limit := range []string{"1", "3", "1000"} {
		require.Equal(t, expected, searchInPages(t, reader, "team", limit, strings.Repeat("1", 64), secretBlob))
	}
	require.Equal(t, slices.Insert(expected, 3, "team/hidden"), f.listHolders("team", secretBlob))
	require.Empty(t, f.listHolders("team", secretBlob+strings.Repeat("0", 24)), "a SHA-256 id matched by its prefix")

	const path = "/v1/namespaces/team/object-search"
	valid := api.ObjectSearchRequest{IDs: []string{secretBlob}}
	require.Equal(t, http.StatusForbidden, f.newNamespaceClient("team2").Send(http.MethodPost, path, valid).StatusCode)
	require.Equal(t, http.StatusBadRequest, reader.Send(http.MethodPost, path+"?cursor=x", valid).StatusCode)
	for _, ids := range [][]string{{}, {secretBlob[:39]}, {strings.Repeat("g", 40)}, slices.Repeat(valid.IDs, api.MaxSearchedIDs+1)} {
		require.Equal(t, http.StatusBadRequest, reader.Send(http.MethodPost, path, api.ObjectSearchRequest{IDs: ids}).StatusCode)
	}
}

func TestSearchObjects_namesTheRepositoriesWhosePackIndexIsLost(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	for index := range 3000 { // The index of the pack is then a file too.
		require.NoError(t, os.WriteFile(filepath.Join(tree.Directory, fmt.Sprint(index)), fmt.Append(nil, index), 0o600))
	}
	tree.RunGit("add", ".")
	commit := f.pushFile(tree, "team/base", fileBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/fork"})
	f.Nodes[0].CreateRepository("team/empty")
	f.KillAll()
	for _, node := range f.Nodes {
		for _, subdirectory := range []string{"blobs", "cache"} {
			require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, subdirectory)))
		}
	}
	f.StartAll()
	result, err := f.admin.SearchObjects(t.Context(), "team", []string{commit})
	require.NoError(t, err)
	require.Equal(t, &api.ObjectSearchPage{Holders: []string{}, Unsearched: []string{"team/base", "team/fork"}}, result)
}
