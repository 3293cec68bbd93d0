package product

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// keyedMutation is a request in a namespace whose repository app has the branches main and topic at one commit,
// and whose repository old is deleted. Its path and body name these NAMESPACE and ROOT.
type keyedMutation struct{ operationID, method, path, body string }

const (
	appPath        = "/v1/repos/NAMESPACE/app"
	newFileRequest = `"expected_parent": "ROOT", "message": "m", "author": {"name": "A", "email": "a@example.com"}, "changes": [{"path": "a", "content": "a"}]}`
)

var keyedMutations = []keyedMutation{
	{"createRepository", "POST", "/v1/repos", `{"name": "NAMESPACE/new"}`},
	{"forkRepository", "POST", appPath + "/forks", `{"name": "NAMESPACE/new"}`},
	{"updateRepository", "PATCH", appPath, `{"max_bytes": 1000000}`},
	{"setLabel", "PUT", appPath + "/labels/grade", `{"value": "pass"}`},
	{"deleteRepository", "DELETE", appPath, ""},
	{"deleteRepository", "DELETE", appPath + "?purge=true", ""},
	{"deleteRepository", "DELETE", "/v1/repos/NAMESPACE/old?purge=true", ""},
	{"restoreRepository", "POST", "/v1/repos/NAMESPACE/old/restore", `{}`},
	{"setRef", "PUT", appPath + "/refs/heads/new", `{"target": "main"}`},
	{"deleteRef", "DELETE", appPath + "/refs/heads/topic?expected_id=ROOT", ""},
	{"createMerge", "POST", appPath + "/merges", `{"source_ref": "main", "branch": "new", "strategy": "rebase"}`},
	{"createCommit", "POST", appPath + "/commits", "{" + newFileRequest},
	{"createCommit", "POST", appPath + "/commits", `{"land": true, ` + newFileRequest},
	{"deleteNamespace", "DELETE", "/v1/namespaces/NAMESPACE?purge=true", ""},
	{"createToken", "POST", "/v1/tokens", `{"repo": "NAMESPACE/app", "access": "read"}`},
	// These change nothing at first.
	{"updateRepository", "PATCH", appPath, `{"max_bytes": 0}`},
	{"deleteLabel", "DELETE", appPath + "/labels/grade", ""},
	{"collectGarbage", "POST", appPath + "/gc", `{"prune": "now"}`},
	{"setRef", "PUT", appPath + "/refs/heads/main", `{"target": "topic", "expected_id": "ROOT"}`},
	{"createMerge", "POST", appPath + "/merges", `{"source_ref": "topic", "strategy": "merge"}`},
	{"revokeToken", "DELETE", "/v1/tokens/00000001000000000000000000000001", ""},
}

func TestKeyedMutations_coverTheOpenAPIFile(t *testing.T) {
	// Each step of a backup is repeatable, and package operations tests the changes of the cluster.
	covered := []string{"callBackupOperation", "drainNode", "setMaintenance", "removeNode", "forceRecover", "recreateShard"}
	covered = append(covered, "searchObjects", "prewarmClones") // They change nothing.
	for _, mutation := range keyedMutations {
		covered = append(covered, mutation.operationID)
	}
	document, err := openapi3.NewLoader().LoadFromData([]byte(api.OpenAPI))
	require.NoError(t, err)
	for _, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			if method != http.MethodGet {
				require.Contains(t, covered, operation.OperationID)
			}
		}
	}
}

func TestKeyedMutations_applyOnceForConcurrentAndLateCopies(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeFlags: []string{"--restore-window=1h", "--public-url=http://git.test"}})
	for index, mutation := range keyedMutations {
		namespace := fmt.Sprint("team", index)
		root := f.populateNamespace(namespace)
		replacer := strings.NewReplacer("NAMESPACE", namespace, "ROOT", root)
		path, body := replacer.Replace(mutation.path), any(nil)
		if mutation.body != "" {
			body = decodeJSON[any](t, []byte(replacer.Replace(mutation.body)))
		}
		responses := make([]string, len(f.Nodes))
		sendCopies := func() {
			var copies sync.WaitGroup
			for nodeIndex, node := range f.Nodes {
				copies.Go(func() {
					response, err := node.TrySend(mutation.method, path, body, http.Header{api.IdempotencyKeyHeader: {namespace}})
					if assert.NoError(t, err) && assert.Less(t, response.StatusCode, 300, "%s %s: %s", mutation.method, path, response.Body) {
						responses[nodeIndex] = response.Error()
					}
				})
			}
			copies.Wait()
		}
		sendCopies()
		expected := []string{responses[0], responses[0], responses[0]}
		require.Equal(t, expected, responses, path)

		// The request would succeed again in the new repositories, and would remove or merge a commit.
		f.requireStatus(200, f.AdminToken, "DELETE", "/v1/namespaces/"+namespace+"?purge=true", nil)
		require.Equal(t, root, f.populateNamespace(namespace))
		f.createCommit(namespace+"/app", newCommitRequest("topic", root, "b", "b"))
		unreachable := f.createCommit(namespace+"/app", newOrphanRequest("deleted", "c", "c"))
		f.requireStatus(204, f.AdminToken, "DELETE", "/v1/repos/"+namespace+"/app/refs/heads%2Fdeleted?expected_id="+unreachable, nil)
		f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/"+namespace+"/app", api.UpdateRequest{MaxBytes: new(int64(2e6))})
		readState := func() (state []string) {
			for _, path := range []string{"?namespace=" + namespace, "/" + namespace + "/app/refs", "/" + namespace + "/app/commits/" + unreachable} {
				state = append(state, string(f.requireStatus(200, f.AdminToken, "GET", "/v1/repos"+path, nil)))
			}
			return state
		}
		state := readState()
		sendCopies()
		require.Equal(t, expected, responses, path)
		require.Equal(t, state, readState(), path)
		f.requireStatus(200, f.AdminToken, "POST", "/v1/repos/"+namespace+"/old/restore", struct{}{})
	}
}

// populateNamespace creates the repositories of a keyedMutation, and returns the commit, which is always the same.
func (f *fixture) populateNamespace(namespace string) (root string) {
	f.Nodes[0].CreateRepository(namespace + "/old")
	f.Nodes[0].DeleteRepository(namespace + "/old")
	f.Nodes[0].CreateRepository(namespace + "/app")
	input := newCommitRequest("main", "", "README", "hello\n")
	input.Author.Time = time.Unix(1e9, 0)
	root = f.createCommit(namespace+"/app", input)
	f.requireStatus(201, f.AdminToken, "PUT", "/v1/repos/"+namespace+"/app/refs/heads%2Ftopic", api.RefRequest{Target: root})
	return root
}
