package upgrade

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

const (
	smallPushBytes = 200
	// inlinePushBytes is just below the size from which cluster version 2 stores a pack as chunk rows.
	inlinePushBytes = 62 << 10
	// fillerPushBytes travels in the log at every cluster version.
	fillerPushBytes = 230 << 10
	// rowPushBytes is an extent at cluster version 1, and chunk rows at version 2.
	rowPushBytes   = 600 << 10
	largePushBytes = model.MaxRowPackBytes
	// compactionPushCount pushes of inlinePushBytes start a compaction.
	compactionPushCount = 34
)

// dataSet is what a cluster has acknowledged, and the checks that it is still served.
type dataSet struct {
	t       *testing.T
	cluster *testcluster.Cluster
	// node receives the writes.
	node *testcluster.Node
	// repositories holds the live repositories by name.
	repositories map[string]*repository
	// checks must pass through any node of any release.
	checks   []func(*testcluster.Node)
	lastSeed uint64
	// laterRestores restore each backup again, once the cluster is upgraded.
	laterRestores []func()
	// fillerIDs lists the repositories that waitWithCheckpoints has created and deleted.
	fillerIDs []string
	// hasLostPack is set after writeForcedRecovery.
	hasLostPack bool
	// version is the cluster version. startRelease and waitForVersion set it.
	version model.ClusterVersion
}

// repository is the expected state of a repository: the refs and objects of its work tree.
type repository struct {
	*testcluster.WorkTree
	api.Repository
	// hiddenCommits exist in a related repository, and must not be readable through this one.
	hiddenCommits []string
}

func newDataSet(t *testing.T, cluster *testcluster.Cluster) *dataSet {
	return &dataSet{t: t, cluster: cluster, version: model.SupportedClusterVersion, node: cluster.Nodes[0], repositories: map[string]*repository{}}
}

func (d *dataSet) createRepository(name, objectFormat string) *repository {
	created := &repository{WorkTree: testcluster.NewWorkTree(d.t, "--object-format="+objectFormat)}
	d.node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: name, ObjectFormat: objectFormat}, &created.Repository)
	d.repositories[name] = created
	return created
}

// forkRepository returns a fork whose work tree is a copy of its parent's. The caller removes
// the refs that request excludes.
func (d *dataSet) forkRepository(parent *repository, request api.ForkRequest) *repository {
	fork := &repository{WorkTree: testcluster.NewEmptyDirectory(d.t), hiddenCommits: slices.Clone(parent.hiddenCommits)}
	require.NoError(d.t, os.CopyFS(fork.Directory, os.DirFS(parent.Directory)))
	d.node.Call(http.MethodPost, "/v1/repos/"+parent.Name+"/forks", request, &fork.Repository)
	d.repositories[fork.Name] = fork
	return fork
}

func (d *dataSet) deleteRepository(deleted *repository) {
	d.node.DeleteRepository(deleted.Name)
	delete(d.repositories, deleted.Name)
	d.recordResponse(http.StatusNotFound, request{method: http.MethodGet, path: "/v1/repos/" + deleted.Name})
}

// pushCommit pushes one commit with size new bytes to main, and returns its id.
func (d *dataSet) pushCommit(target *repository, size int) string {
	d.lastSeed++
	id := target.CommitFile(fmt.Sprint("data/", d.lastSeed%3), testcluster.GenerateBytes(d.lastSeed, size))
	d.pushRefs(target)
	return id
}

// pushRefs makes the repository's refs those of its work tree.
func (d *dataSet) pushRefs(target *repository) {
	target.RunGit("push", "--mirror", d.node.GetRemote(target.Name))
}

// compactRepository pushes to target until its owner has compacted it.
func (d *dataSet) compactRepository(target *repository) {
	previousCount := d.countCompactions()
	for range compactionPushCount {
		d.pushCommit(target, inlinePushBytes)
	}
	testcluster.WaitUntil(d.t, func() error {
		if d.countCompactions() == previousCount {
			return fmt.Errorf("repository %s was not compacted", target.Name)
		}
		return nil
	})
}

var compactionCountPattern = regexp.MustCompile(`gitfleet_shard_compactions_total\{result="ok"\} (\d+)`)

func (d *dataSet) countCompactions() (total int) {
	for _, node := range d.cluster.Nodes {
		if match := compactionCountPattern.FindSubmatch(node.Send(http.MethodGet, "/metrics", nil).Body); match != nil {
			count, err := strconv.Atoi(string(match[1]))
			require.NoError(d.t, err)
			total += count
		}
	}
	return total
}

// request is a REST request. An empty token stands for the admin token.
type request struct {
	method, path, token, idempotencyKey string
	body                                any
}

// recordResponse sends sent, and adds the check that repeating it gives the same status and, for a
// success, the same values. A later release may add keys.
func (d *dataSet) recordResponse(expectedStatus int, sent request) {
	sendRequest := func(node *testcluster.Node) (body map[string]any) {
		client, header := node.Client, http.Header{}
		if sent.token != "" {
			client = client.WithToken(sent.token)
		}
		if sent.idempotencyKey != "" {
			header.Set(api.IdempotencyKeyHeader, sent.idempotencyKey)
		}
		response, err := client.TrySend(sent.method, sent.path, sent.body, header)
		require.NoError(d.t, err)
		require.Equal(d.t, expectedStatus, response.StatusCode, "%s %s through %s: %s", sent.method, sent.path, node.ID, response.Body)
		if expectedStatus < http.StatusNoContent {
			require.NoError(d.t, json.Unmarshal([]byte(strings.ReplaceAll(string(response.Body), node.URL, "NODE")), &body))
		}
		return body
	}
	expected := sendRequest(d.node)
	// If this checkout has written the response, it may have keys that the release omits.
	isMixed := slices.ContainsFunc(d.cluster.Nodes, func(node *testcluster.Node) bool {
		return node.Command[0] == testcluster.GetExecutable(d.t)
	})
	d.checks = append(d.checks, func(node *testcluster.Node) {
		requireJSONSubset(d.t, expected, sendRequest(node), isMixed, sent.method+" "+sent.path+" through "+node.ID+": ")
	})
}

func requireJSONSubset(t *testing.T, expected, actual any, allowsMissingKeys bool, path string) {
	require.IsType(t, expected, actual, path)
	switch expected := expected.(type) {
	case map[string]any:
		for key, value := range expected {
			if actualValue, found := actual.(map[string]any)[key]; found || !allowsMissingKeys {
				requireJSONSubset(t, value, actualValue, allowsMissingKeys, path+"."+key)
			}
		}
	case []any:
		require.Len(t, actual, len(expected), path)
		for index, value := range expected {
			requireJSONSubset(t, value, actual.([]any)[index], allowsMissingKeys, fmt.Sprint(path, ".", index))
		}
	default:
		require.Equal(t, expected, actual, path)
	}
}

// verify checks the whole data set, through each of nodes in turn.
func (d *dataSet) verify(nodes ...*testcluster.Node) {
	for index, stored := range d.listRepositories() {
		d.verifyRepository(stored, nodes[index%len(nodes)])
	}
	for _, node := range nodes {
		for _, check := range d.checks {
			check(node)
		}
	}
}

func (d *dataSet) listRepositories() []*repository {
	return slices.SortedFunc(maps.Values(d.repositories), func(a, b *repository) int { return strings.Compare(a.Name, b.Name) })
}

// verifyRepository clones with the token that the repository's creation returned.
func (d *dataSet) verifyRepository(expected *repository, node *testcluster.Node) {
	remote := node.WithToken(expected.Token).GetRemote(expected.Name)
	clone := testcluster.CloneWorkTree(d.t, remote, "--mirror")
	clone.RunGit("fsck", "--strict", "--full")
	require.Equal(d.t, expected.RunGit("for-each-ref"), clone.RunGit("for-each-ref"), "refs of %s through %s", expected.Name, node.ID)
	for _, id := range expected.hiddenCommits {
		_, err := clone.TryGit("fetch", remote, id) // It also succeeds if the clone contains the commit.
		require.Error(d.t, err, "%s serves the hidden commit %s through %s", expected.Name, id, node.ID)
		require.Equal(d.t, http.StatusNotFound, node.Send(http.MethodGet, "/v1/repos/"+expected.Name+"/commits/"+id, nil).StatusCode)
	}
	require.NoError(d.t, os.RemoveAll(clone.Directory))
}

// waitWithCheckpoints fills the logs, which causes checkpoints, until check returns nil.
func (d *dataSet) waitWithCheckpoints(check func() error) {
	source := testcluster.NewWorkTree(d.t)
	source.CommitFile("filler", testcluster.GenerateBytes(0, fillerPushBytes))
	testcluster.WaitUntil(d.t, func() error {
		filler := d.node.CreateRepository(fmt.Sprint("filler/", len(d.fillerIDs)))
		d.fillerIDs = append(d.fillerIDs, filler.ID)
		source.RunGit("push", d.node.GetRemote(filler.Name), "main")
		d.node.DeleteRepository(filler.Name)
		return check()
	})
}

// listDatabaseSizes returns the size of each replica's database of a repository.
func (d *dataSet) listDatabaseSizes(stored *repository) (sizes []int64) {
	for _, node := range d.cluster.Nodes {
		for path, size := range node.ListFiles("repos") {
			if strings.HasSuffix(path, stored.ID+".db") {
				sizes = append(sizes, size)
			}
		}
	}
	return sizes
}
