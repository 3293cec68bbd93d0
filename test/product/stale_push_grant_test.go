package product

import (
	"testing"

	"gitfleet/api"
)

func TestReadNamespaces_coverARepositoryThatReplacedOneOfPushRepos(t *testing.T) {
	f := startFixture(t)
	const name, path = "shared/cache", "/v1/repos/shared/cache"
	f.createWithReadme(name)
	token := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite, ReadNamespaces: []string{"shared"}, PushRepos: []string{name}}).Token
	f.Nodes[0].DeleteRepository(name)
	_, root := f.createWithReadme(name)

	f.requireStatus(200, token, "GET", path+"/refs", nil)
	f.requireStatus(200, token, "GET", "/"+name+".git/info/refs?service=git-upload-pack", nil)
	f.requireStatus(201, token, "POST", path+"/forks", api.ForkRequest{Name: "team/fork"})
	f.requireStatus(201, token, "POST", "/v1/repos/team/fork/merges", api.MergeRequest{SourceRepo: name, SourceRef: "main", Strategy: api.StrategyFastForward})
	f.requireStatus(201, token, "POST", "/v1/tokens", api.TokenRequest{Repo: "team/fork", Access: api.AccessRead, ReadRepos: []string{name}})

	f.requireStatus(403, token, "POST", path+"/commits", newCommitRequest("main", root, "a", "a"))
	f.requireStatus(403, token, "GET", "/"+name+".git/info/refs?service=git-receive-pack", nil)
	f.requireStatus(403, token, "POST", "/v1/tokens", api.TokenRequest{Repo: "team/fork", Access: api.AccessPush, PushRepos: []string{name}})
	batch := map[string]any{"operation": "upload", "objects": []map[string]any{{"oid": root + root[:24], "size": 1}}}
	f.requireStatus(403, token, "POST", "/"+name+".git/info/lfs/objects/batch", batch)
}
