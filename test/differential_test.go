package test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

var differentialSeedCount = flag.Int("differential-seeds", 4, "number of random histories that each differential test runs")

const listStoredObjects = "cat-file --batch-all-objects --batch-check=%(objectname)"

// TestDifferential pushes a random history to gitfleet and to stock git, and runs the same
// random clones and fetches against both. On gitfleet the history moves along a fork chain.
func TestDifferential(t *testing.T) {
	t.Parallel()
	const stepCount = 30
	cluster := testcluster.Start(t, testcluster.Options{})
	for seed := range *differentialSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			run := newDifferentialRun(t, cluster, seed)
			for range stepCount {
				chooseElement(run.random, run.extend, run.extend, run.extend, run.fork, run.clone, run.clone, run.fetch, run.fetch, run.fetch, run.fetch)()
			}
		})
	}
}

// TestDifferential_frequentFetches has a full and a shallow client fetch after every push or few,
// which the owner often answers from its recent pushes.
func TestDifferential_frequentFetches(t *testing.T) {
	t.Parallel()
	const pushCount = 12
	cluster := testcluster.Start(t, testcluster.Options{})
	for seed := range *differentialSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			run := newDifferentialRun(t, cluster, seed)
			run.cloneWithOptions("")
			run.cloneWithOptions("--depth=1", "--no-single-branch")
			for range pushCount {
				run.history.extend(1)
				run.push()
				for _, pair := range run.clients {
					if run.random.IntN(4) > 0 && run.runOnBoth(pair, "fetch --force --prune origin") {
						run.compareClients(pair, "")
					}
				}
			}
		})
	}
}

// clientPair is a client of stock git and one of gitfleet that have run the same commands.
type clientPair struct {
	expected, actual *tracedClient
}

type differentialRun struct {
	t            *testing.T
	cluster      *testcluster.Cluster
	random       *rand.Rand
	history      *randomHistory
	reference    *gittest.Repository
	referenceURL string
	name         string
	clients      []clientPair
}

func newDifferentialRun(t *testing.T, cluster *testcluster.Cluster, seed int) *differentialRun {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	format := chooseElement(random, object.SHA1, object.SHA1, object.SHA1, object.SHA256)
	r := &differentialRun{
		t: t, cluster: cluster, random: random, name: fmt.Sprint("differential/seed", seed),
		history: newRandomHistory(t, random, format), reference: gittest.NewRepository(t, format),
	}
	r.reference.RunGit("config", "uploadpack.allowFilter", "true")
	r.reference.RunGit("config", "uploadpack.allowAnySHA1InWant", "true")
	r.referenceURL = serveWithStockGit(t, r.reference)
	r.chooseNode().Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: r.name, ObjectFormat: format.String()}, nil)
	r.push()
	return r
}

func serveWithStockGit(t *testing.T, repository *gittest.Repository) (url string) {
	server := httptest.NewServer(&cgi.Handler{
		Path:   filepath.Join(repository.RunGit("--exec-path"), "git-http-backend"),
		Env:    []string{"GIT_PROJECT_ROOT=" + repository.Directory, "GIT_HTTP_EXPORT_ALL=1", "GIT_CONFIG_NOSYSTEM=1"},
		Stderr: io.Discard,
	})
	t.Cleanup(server.Close)
	return server.URL
}

func (r *differentialRun) chooseNode() *testcluster.Node {
	return chooseElement(r.random, r.cluster.Nodes...)
}

func (r *differentialRun) push() {
	r.history.RunGit("push", "--mirror", r.reference.Directory)
	r.history.RunGit("push", "--mirror", r.chooseNode().GetRemote(r.name))
}

func (r *differentialRun) extend() {
	for range 1 + r.random.IntN(3) {
		r.history.extend(chooseElement(r.random, 1, 1, 1, 3, 12))
		r.push()
	}
}

// fork continues in a fork, which is sometimes restricted to one branch and then receives the rest again.
func (r *differentialRun) fork() {
	parent := r.name
	r.name += "f"
	request := api.ForkRequest{Name: r.name, Ref: chooseElement(r.random, "", "", "refs/heads/main")}
	r.t.Logf("fork %+v", request)
	r.chooseNode().Call(http.MethodPost, "/v1/repos/"+parent+"/forks", request, nil)
	if request.Ref != "" {
		deletions := r.reference.RunGit("for-each-ref", "--format=delete %(refname)") + "\n"
		r.reference.RunGitWithInput([]byte(strings.Replace(deletions, "delete "+request.Ref+"\n", "", 1)), "update-ref", "--stdin")
		r.reference.RunGit("-c", "repack.writeBitmaps=false", "-c", "gc.writeCommitGraph=false", "gc", "--prune=now")
	}
	if r.random.IntN(2) == 0 {
		r.chooseNode().DeleteRepository(parent)
	}
	r.push()
}

func (r *differentialRun) chooseShallowOption() string {
	return chooseElement(r.random, "", "", "", "--depth=1", "--depth=1", fmt.Sprint("--depth=", 2+r.random.IntN(8)),
		fmt.Sprint("--shallow-since=", r.history.chooseTime()), "--shallow-exclude="+r.history.chooseBranch())
}

func (r *differentialRun) clone() {
	r.cloneWithOptions(
		r.chooseShallowOption(),
		chooseElement(r.random, "", "", "", "", "--filter=blob:none", "--filter=blob:limit=700", "--filter=tree:0"),
		chooseElement(r.random, "", "", "--no-single-branch", "--mirror", "--no-tags", "--single-branch --branch="+r.history.chooseBranch()),
	)
}

// cloneWithOptions takes the shallow option, or "", first.
func (r *differentialRun) cloneWithOptions(options ...string) {
	pair := clientPair{newTracedClient(r.t), newTracedClient(r.t)}
	if r.runOnBoth(pair, "clone --no-checkout server:repository . "+strings.Join(options, " ")) {
		pair.requireEqualOutput(r.t, listStoredObjects)
		r.clients = append(r.clients, pair)
		r.compareClients(pair, options[0])
	}
}

func (r *differentialRun) fetch() {
	for len(r.clients) == 0 {
		r.clone()
	}
	r.fetchInto(chooseElement(r.random, r.clients...))
}

func (r *differentialRun) fetchInto(pair clientPair) {
	options := []string{
		chooseElement(r.random, "", r.chooseShallowOption(), r.chooseShallowOption(), fmt.Sprint("--deepen=", 1+r.random.IntN(3)), "--unshallow"),
		chooseElement(r.random, "", "", "--tags", "+refs/*:refs/all/*", "+refs/heads/"+r.history.chooseBranch()+":refs/one/branch"),
	}
	// gitfleet deepens from each shallow commit, as git 2.39 does. Git 2.56 puts the new
	// boundary elsewhere in some histories.
	if strings.HasPrefix(options[0], "--deepen") && !strings.Contains(r.reference.RunGit("version"), " 2.39.") {
		options[0] = ""
	}
	if !r.runOnBoth(pair, "fetch --force --prune origin "+strings.Join(options, " ")) {
		return
	}
	r.compareClients(pair, options[0])
}

// runOnBoth runs a git command in both clients, which must both succeed or both fail.
func (r *differentialRun) runOnBoth(pair clientPair, command string) (succeeded bool) {
	// Which tags a v0 client follows depends on whether it unpacks, so both clients must agree on that.
	command = fmt.Sprintf("-c protocol.version=%d -c fetch.unpackLimit=%d %s",
		chooseElement(r.random, 0, 2, 2), chooseElement(r.random, 1, 1, 1, 100_000), command)
	runGit := func(client *tracedClient, remote string) (string, error) {
		return client.TryGit(append([]string{"-c", "url." + remote + ".insteadOf=server:repository"}, strings.Fields(command)...)...)
	}
	expectedOutput, expectedErr := runGit(pair.expected, r.referenceURL)
	output, err := runGit(pair.actual, r.chooseNode().GetRemote(r.name))
	r.t.Logf("client %s, succeeds %t: git %s", filepath.Base(pair.actual.Directory), expectedErr == nil, command)
	require.Equal(r.t, expectedErr == nil, err == nil, "stock git: %v\ngitfleet: %v", expectedErr, err)
	require.Equal(r.t, expectedOutput, output)
	packs := pair.actual.takeNewPacks(r.t)
	redundantCount := pair.actual.decodePacks(r.t, r.history.Format, packs)
	r.t.Logf("received %d bytes with %d redundant objects; from stock git %d", len(packs), redundantCount, len(pair.expected.takeNewPacks(r.t)))
	return err == nil
}

func (p clientPair) requireEqualOutput(t *testing.T, command string) {
	arguments := strings.Fields(command)
	requireEqualWords(t, p.expected.RunGit(arguments...), p.actual.RunGit(arguments...), command)
}

func (r *differentialRun) compareClients(pair clientPair, shallowOption string) {
	pair.actual.RunGit("fsck", "--no-dangling")
	expectedShallows, shallows := readShallowFile(r.t, pair.expected), readShallowFile(r.t, pair.actual)
	// For --shallow-since and --shallow-exclude, stock git also declares commits shallow that
	// the wants do not reach. The clients then stop being comparable. fsck has shown that
	// gitfleet declared enough of them.
	unrelated := ""
	if strings.HasPrefix(shallowOption, "--shallow-") {
		unrelated = subtractWords(expectedShallows, shallows)
	}
	requireEqualWords(r.t, subtractWords(expectedShallows, unrelated), shallows, "shallow commits")
	if unrelated != "" {
		r.clients = slices.DeleteFunc(r.clients, func(other clientPair) bool { return other == pair })
		return
	}
	pair.requireEqualOutput(r.t, "for-each-ref --format=%(refname):%(objectname):%(symref)")
	requireEqualWords(r.t, listReachableObjects(pair.expected), listReachableObjects(pair.actual), "reachable objects")
	// In a partial clone this fetches trees and blobs by id.
	r.runOnBoth(pair, "log --all --max-count=1 --min-parents=1 --numstat -- module0/package0")
}

// listReachableObjects includes the objects that a partial clone lacks. Which ones it has after
// a fetch depends on the server's choice of delta bases, because the client fetches those by id.
func listReachableObjects(client *tracedClient) string {
	arguments := []string{"rev-list", "--all", "--objects", "--no-object-names", "--missing=print"}
	if client.RunGit("config", "--default=", "remote.origin.partialCloneFilter") == "tree:0" {
		arguments = append(arguments, "--filter=tree:0")
	}
	return strings.ReplaceAll(client.RunGit(arguments...), "?", "")
}

func readShallowFile(t *testing.T, client *tracedClient) string {
	content, err := os.ReadFile(filepath.Join(client.RunGit("rev-parse", "--absolute-git-dir"), "shallow"))
	if !os.IsNotExist(err) {
		require.NoError(t, err)
	}
	return string(content)
}

func subtractWords(minuend, subtrahend string) string {
	words := slices.Sorted(strings.FieldsSeq(subtrahend))
	return strings.Join(slices.DeleteFunc(strings.Fields(minuend), func(word string) bool {
		_, found := slices.BinarySearch(words, word)
		return found
	}), " ")
}

// requireEqualWords compares two sets of words and reports only their difference.
func requireEqualWords(t *testing.T, expected, actual, description string) {
	if missing, extra := subtractWords(expected, actual), subtractWords(actual, expected); missing != "" || extra != "" {
		t.Fatalf("%s: missing [%s], extra [%s]", description, missing, extra)
	}
}
