package test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// The store of a restricted fork finds hidden objects, so each endpoint that takes an id has to check it.
func TestFork_restRefusesHiddenIDsInEveryParameter(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{}).Nodes[0]
	node.CreateRepository("team/parent")
	source := testcluster.NewWorkTree(t)
	var commits []string
	for number := range 4 {
		commits = append(commits, source.CommitFile(fmt.Sprint("file", number%2), fmt.Append(nil, number)))
	}
	source.RunGit("push", node.GetRemote("team/parent"), "main")
	node.Call(http.MethodPost, "/v1/repos/team/parent/forks", api.ForkRequest{Name: "team/fork", Commit: commits[1]}, nil)

	var log api.CommitList
	var tree api.Tree
	node.Call(http.MethodGet, "/v1/repos/team/parent/commits?limit=1", nil, &log)
	node.Call(http.MethodGet, "/v1/repos/team/parent/tree?limit=1", nil, &tree)
	listPaths := func(commit, fileName string) []string {
		treeID, blobID := source.RunGit("rev-parse", commit+"^{tree}"), source.RunGit("rev-parse", commit+":"+fileName)
		return []string{
			"/commits/" + commit, "/commits/" + commit[:10], "/commits?ref=" + commit, "/tree?ref=" + treeID, "/raw?ref=" + blobID,
			"/archive?ref=" + treeID, "/compare?base=" + commits[0] + "&head=" + commit,
		}
	}
	for _, path := range append(listPaths(commits[2], "file0"), "/commits?cursor="+string(log.NextCursor), "/tree?cursor="+string(tree.NextCursor)) {
		require.Equal(t, http.StatusOK, node.Send(http.MethodGet, "/v1/repos/team/parent"+path, nil).StatusCode, path)
		require.Equal(t, http.StatusNotFound, node.Send(http.MethodGet, "/v1/repos/team/fork"+path, nil).StatusCode, path)
	}
	for _, path := range listPaths(commits[0], "file0") {
		require.Equal(t, http.StatusOK, node.Send(http.MethodGet, "/v1/repos/team/fork"+path, nil).StatusCode, path)
	}

	// A commit may repeat the content of a hidden blob and tree, which then become visible, but not descend from a hidden commit.
	request := api.CommitRequest{
		Message: "Solve", Author: api.Signature{Name: "Agent", Email: "agent@example.com"}, Branch: "solution", CreateBranch: true,
		ExpectedParent: commits[2], Changes: []api.FileChange{{Path: "file0", Content: new("2")}},
	}
	require.Equal(t, http.StatusBadRequest, node.Send(http.MethodPost, "/v1/repos/team/fork/commits", request).StatusCode)
	request.ExpectedParent = commits[1]
	node.Call(http.MethodPost, "/v1/repos/team/fork/commits", request, nil)
	clone := testcluster.CloneWorkTree(t, node.GetRemote("team/fork"), "--branch=solution")
	require.Equal(t, source.RunGit("rev-parse", commits[2]+"^{tree}"), clone.RunGit("rev-parse", "HEAD^{tree}"))
	require.Equal(t, http.StatusOK, node.Send(http.MethodGet, "/v1/repos/team/fork/raw?ref="+source.RunGit("rev-parse", commits[2]+":file0"), nil).StatusCode)
}
