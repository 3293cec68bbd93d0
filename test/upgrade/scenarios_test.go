package upgrade

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/test/testcluster"
)

// scenarios write the data set with the binary of each release, each time into another namespace.
// Their repositories are verified and modified after the upgrade.
var scenarios = []func(d *dataSet, namespace string){
	writeSmallPacks, writeLargeAndCompactedPacks, writeForkChain, writeRestrictedForks, writeSHA256,
	writeTokens, writeIdempotentRequests, writeCursors, writeLongRefList,
}

func writeSmallPacks(d *dataSet, namespace string) {
	d.createRepository(namespace+"/empty", "sha1")
	small := d.createRepository(namespace+"/small", "sha1")
	for lineCount := 100; lineCount < 104; lineCount++ { // Each push is a thin pack.
		small.CommitFile("text", []byte(strings.Repeat("a line of text\n", lineCount)))
		small.RunGit("branch", fmt.Sprint("topic/", lineCount))
		d.pushRefs(small)
	}
	small.RunGit("tag", "--annotate", "--message=Release", "v1", "main~1")
	small.RunGit("branch", "--delete", "topic/100")
	small.RunGit("branch", "--force", "topic/103", "main~2")
	d.pushRefs(small)
}

func writeLargeAndCompactedPacks(d *dataSet, namespace string) {
	compacted := d.createRepository(namespace+"/compacted", "sha1")
	d.pushCommit(compacted, smallPushBytes)
	d.pushCommit(compacted, rowPushBytes)
	earlyFork := d.forkRepository(compacted, api.ForkRequest{Name: namespace + "/before-compaction"})
	d.compactRepository(compacted)
	earlyFork.hiddenCommits = []string{d.pushCommit(compacted, largePushBytes)}
	d.pushCommit(compacted, smallPushBytes)
}

func writeForkChain(d *dataSet, namespace string) {
	chain := []*repository{d.createRepository(namespace+"/chain-0", "sha1")}
	for level, size := range []int{largePushBytes, smallPushBytes, rowPushBytes, smallPushBytes} {
		d.pushCommit(chain[level], size)
		chain = append(chain, d.forkRepository(chain[level], api.ForkRequest{Name: fmt.Sprint(namespace, "/chain-", level+1)}))
	}
	chain[2].hiddenCommits = []string{chain[3].RunGit("rev-parse", "main")}
	chain[4].hiddenCommits = []string{d.pushCommit(chain[2], smallPushBytes), d.pushCommit(chain[0], smallPushBytes)}
	for _, level := range []int{0, 1, 3} {
		d.deleteRepository(chain[level])
	}
}

func writeRestrictedForks(d *dataSet, namespace string) {
	parent := d.createRepository(namespace+"/unrestricted", "sha1")
	first := parent.CommitFile("large", testcluster.GenerateBytes(0, largePushBytes))
	parent.RunGit("branch", "base")
	future := d.pushCommit(parent, smallPushBytes) // One pack holds the visible and the hidden commit.
	atCommit := d.forkRepository(parent, api.ForkRequest{Name: namespace + "/at-commit", Commit: first})
	atCommit.RunGit("branch", "--delete", "base")
	atCommit.RunGit("reset", "--hard", first)
	atCommit.hiddenCommits = []string{future}
	d.pushCommit(d.forkRepository(atCommit, api.ForkRequest{Name: namespace + "/below-restricted"}), smallPushBytes)
	atRef := d.forkRepository(parent, api.ForkRequest{Name: namespace + "/at-ref", Ref: "base"})
	atRef.RunGit("switch", "base")
	atRef.RunGit("branch", "--delete", "--force", "main")
	atRef.hiddenCommits = []string{future}
	d.deleteRepository(parent)
}

func writeSHA256(d *dataSet, namespace string) {
	parent := d.createRepository(namespace+"/sha256", "sha256")
	d.pushCommit(parent, rowPushBytes)
	fork := d.forkRepository(parent, api.ForkRequest{Name: namespace + "/sha256-fork"})
	parent.hiddenCommits = []string{d.pushCommit(fork, smallPushBytes)}
}

func writeTokens(d *dataSet, namespace string) {
	path := "/v1/repos/" + d.node.CreateRepository(namespace+"/tokens").Name
	for _, scope := range []api.TokenRequest{{Repo: namespace + "/tokens", Access: api.AccessRead}, {Namespace: namespace, Access: api.AccessRead}} {
		var valid, revoked api.Token
		d.node.Call(http.MethodPost, "/v1/tokens", scope, &valid)
		d.node.Call(http.MethodPost, "/v1/tokens", scope, &revoked)
		d.node.Call(http.MethodDelete, "/v1/tokens/"+revoked.ID, nil, nil)
		d.recordResponse(http.StatusOK, request{method: http.MethodGet, path: path, token: valid.Token})
		d.recordResponse(http.StatusForbidden, request{method: http.MethodDelete, path: path, token: valid.Token})
		d.recordResponse(http.StatusUnauthorized, request{method: http.MethodGet, path: path, token: revoked.Token})
	}
}

func newCommitRequest(branch string) api.CommitRequest {
	return api.CommitRequest{
		Branch: branch, Message: "Add files", Author: api.Signature{Name: "Test", Email: "test@example.com"},
		Changes: []api.FileChange{{Path: branch + "-1", Content: new("1")}, {Path: branch + "-2", Content: new("2")}},
	}
}

func writeIdempotentRequests(d *dataSet, namespace string) {
	name := namespace + "/idempotent"
	recordRequest := func(expectedStatus int, method, path string, body any) {
		d.recordResponse(expectedStatus, request{method: method, path: path, body: body, idempotencyKey: fmt.Sprint(len(d.checks))})
	}
	recordRequest(http.StatusCreated, http.MethodPost, "/v1/repos", api.CreateRequest{Name: name, TTLSeconds: 3600, DenyForcePush: true})
	recordRequest(http.StatusCreated, http.MethodPost, "/v1/repos/"+name+"/commits", newCommitRequest("main"))
	recordRequest(http.StatusCreated, http.MethodPost, "/v1/repos/"+name+"/forks", api.ForkRequest{Name: name + "-fork"})
	recordRequest(http.StatusOK, http.MethodPatch, "/v1/repos/"+name, api.UpdateRequest{ReadOnly: new(true)})
	recordRequest(http.StatusCreated, http.MethodPost, "/v1/tokens", api.TokenRequest{Repo: name, Access: api.AccessRead})
	recordRequest(http.StatusNoContent, http.MethodDelete, "/v1/repos/"+name+"-fork", nil)
	d.recordResponse(http.StatusOK, request{method: http.MethodGet, path: "/v1/repos/" + name})
	d.recordResponse(http.StatusNotFound, request{method: http.MethodGet, path: "/v1/repos/" + name + "-fork"})
}

func writeCursors(d *dataSet, namespace string) {
	namespace += "-cursors"
	d.node.CreateRepository(namespace + "/a")
	name := d.node.CreateRepository(namespace + "/b").Name
	path := "/v1/repos/" + name
	var first, second api.Commit
	var refs api.RefList
	d.node.Call(http.MethodPost, path+"/commits", newCommitRequest("main"), &first)
	d.node.Call(http.MethodGet, path+"/refs", nil, &refs)
	branch := newCommitRequest("topic")
	branch.ExpectedParent, branch.CreateBranch = first.ID, true
	d.node.Call(http.MethodPost, path+"/commits", branch, &second)

	for _, list := range []string{
		"/v1/repos?namespace=" + namespace, path + "/refs?prefix=refs/", path + "/commits?ref=topic", path + "/tree?ref=main", path + "/compare?base=main&head=topic",
	} {
		var page struct {
			NextCursor string `json:"next_cursor"`
		}
		d.node.Call(http.MethodGet, list+"&limit=1", nil, &page)
		require.NotEmpty(d.t, page.NextCursor, list)
		d.recordResponse(http.StatusOK, request{method: http.MethodGet, path: list + "&cursor=" + url.QueryEscape(page.NextCursor)})
	}
	d.checks = append(d.checks, func(node *testcluster.Node) {
		watcher, err := client.New(client.Config{URLs: []string{node.URL}, Token: d.cluster.AdminToken})
		require.NoError(d.t, err)
		defer watcher.CloseIdleConnections()
		ctx, cancel := context.WithTimeout(d.t.Context(), testcluster.Timeout)
		defer cancel()
		var updates []api.RefUpdate
		for event, err := range watcher.WatchRefs(ctx, name, refs.EventCursor) {
			require.NoError(d.t, err)
			if updates = event.Updates; len(updates) > 0 {
				break
			}
		}
		require.Contains(d.t, []string{"", api.AdminTokenID}, updates[0].TokenID)
		require.Equal(d.t, []api.RefUpdate{{TokenID: updates[0].TokenID, Ref: "refs/heads/topic", New: api.NullString(second.ID)}}, updates)
	})
}
