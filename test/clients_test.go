package test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/testcluster"
)

var clientNames = []string{"system-git", "newest-git", "go-git", "libgit2", "isomorphic-git", "dulwich"}

// gitClient is a Git implementation with one work tree.
type gitClient struct {
	*testcluster.WorkTree
	name, installation string
}

func findClientInstallation(t *testing.T) string {
	installation, err := filepath.Abs("../bin/clients")
	require.NoError(t, err)
	if _, err := os.Stat(installation); err != nil {
		prerequisite.ReportMissing(t, "%v; test/run installs it", err)
	}
	return installation
}

// buildCommand returns the command line of an operation: clone, shallow-clone, fetch or push, and for git and dulwich land.
func (c gitClient) buildCommand(operation, remote string) []string {
	gitArguments := map[string][]string{
		"clone":         {"clone", remote, c.Directory},
		"shallow-clone": {"clone", "--depth=1", remote, c.Directory},
		"fetch":         {"-C", c.Directory, "fetch"},
		"push":          {"-C", c.Directory, "push"},
		"land":          {"-C", c.Directory, "push", remote, "HEAD:refs/land/main"},
	}[operation]
	python := c.installation + "/conda/bin/python"
	return map[string][]string{
		"system-git":     slices.Insert(gitArguments, 0, "git"),
		"newest-git":     slices.Insert(gitArguments, 0, c.installation+"/conda/bin/git"),
		"go-git":         {c.installation + "/gogit", operation, remote, c.Directory},
		"libgit2":        {python, "clients/libgit2.py", operation, remote, c.Directory},
		"isomorphic-git": {"node", "clients/isomorphic-git.cjs", operation, remote, c.Directory},
		"dulwich":        {python, "clients/dulwich_client.py", operation, remote, c.Directory},
	}[c.name]
}

func (c gitClient) runOperation(t *testing.T, operation, remote string, environment ...string) {
	arguments := c.buildCommand(operation, remote)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = gittest.BuildEnvironment(append(environment, "NODE_PATH="+c.installation+"/node_modules")...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s of %s: %s", operation, c.name, output)
}

func TestClients_cloneFetchAndPush(t *testing.T) {
	t.Parallel()
	installation := findClientInstallation(t)
	cluster := testcluster.Start(t, testcluster.Options{})
	source := gittest.NewRepository(t, object.SHA1)
	source.AddCommits(40, 20, 400)
	source.RunGit("tag", "--message=Version 1", "v1", "main~3")
	cluster.Nodes[0].CreateRepository("clients/baseline")
	source.RunGit("push", "--mirror", cluster.Nodes[0].GetRemote("clients/baseline"))
	proxy := cluster.StartProxy(t, cluster.ListURLs())

	for _, client := range clientNames {
		for _, variant := range []string{"clone", "shallow-clone", "proxied-clone", "proxied-shallow-clone"} {
			t.Run(client+"/"+variant, func(t *testing.T) {
				t.Parallel()
				name, workTree := client+"/"+variant, testcluster.NewEmptyDirectory(t)
				fork, remote := cluster.Nodes[0].ForkRepository("clients/baseline", name), cluster.Nodes[1].GetRemote(name)
				cloneOperation, isProxied := strings.CutPrefix(variant, "proxied-")
				if isProxied {
					remote = proxy.WithToken(fork.Token).GetRemote(name)
				}
				runClient := func(operation string) { gitClient{workTree, client, installation}.runOperation(t, operation, remote) }
				runClient(cloneOperation)
				require.Equal(t, source.ResolveID("main").String(), workTree.RunGit("rev-parse", "HEAD"))

				pushed := workTree.CommitFile("module0/data", testcluster.GenerateBytes(1, 4000))
				runClient("push")
				other := testcluster.CloneWorkTree(t, cluster.Nodes[2].GetRemote(name))
				require.Equal(t, pushed, other.RunGit("rev-parse", "HEAD"))

				fetched := other.CommitFile("module0/data", testcluster.GenerateBytes(1, 4100))
				other.RunGit("push")
				runClient("fetch")
				require.Equal(t, fetched, workTree.RunGit("rev-parse", "origin/main"))
				workTree.RunGit("fsck", "--full")
			})
		}
	}
}

func TestClients_dulwichPartialCloneOmitsBlobs(t *testing.T) {
	client := gitClient{testcluster.NewEmptyDirectory(t), "dulwich", findClientInstallation(t)}
	node := testcluster.Start(t, testcluster.Options{}).Nodes[0]
	source := gittest.NewRepository(t, object.SHA1)
	source.AddCommits(3, 5, 20)
	node.CreateRepository("clients/partial")
	source.RunGit("push", node.GetRemote("clients/partial"), "main")
	client.runOperation(t, "partial-clone", node.GetRemote("clients/partial"))
	types := client.RunGit("cat-file", "--batch-all-objects", "--batch-check=%(objecttype)")
	require.Contains(t, types, "tree")
	require.NotContains(t, types, "blob")
}

// commitOverlappingFiles extends three files that each share two thirds of their lines with the next.
// The first versions form a delta chain, on whose links the later versions depend.
func commitOverlappingFiles(source *gittest.Repository, version int) {
	stream := "commit refs/heads/main\ncommitter Test <test@example.com> 1800000000 +0000\ndata 0\nfrom refs/heads/main^0\n"
	for number := range 3 {
		content := fmt.Sprintf("%x\n%x\n", testcluster.GenerateBytes(1, 6000)[1000*number:][:3000], testcluster.GenerateBytes(uint64(2+number), 20*version))
		stream += fmt.Sprintf("M 100644 inline overlapping%d\ndata %d\n%s\n", number, len(content), content)
	}
	source.RunGitWithInput([]byte(stream), "fast-import", "--quiet")
}

// TestClients_generatedHistories has every client clone and fetch a repository after single
// pushes, after enough pushes for a compaction, and in a fork at an older commit.
func TestClients_generatedHistories(t *testing.T) {
	t.Parallel()
	installation := findClientInstallation(t)
	cluster := testcluster.Start(t, testcluster.Options{})
	for seed := range max(*differentialSeedCount/2, 1) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			source, fileCount := gittest.NewRepository(t, object.SHA1), []int{3, 400}[seed%2]
			name, node := fmt.Sprint("histories/seed", seed), chooseElement(random, cluster.Nodes...)
			version := 0
			pushCommits := func(pushCount, editCount int) {
				for range pushCount {
					source.AddCommits(chooseElement(random, 1, 1, 1, 1, 11), editCount, fileCount)
					if version++; version < 4 || random.IntN(4) == 0 {
						commitOverlappingFiles(source, version)
					}
					source.RunGit("push", node.GetRemote(name), "main")
				}
			}
			runClients := func(clients []gitClient, operation string) {
				for _, client := range clients {
					client.runOperation(t, operation, node.GetRemote(name))
					require.Equal(t, source.RunGit("rev-parse", "main"), client.RunGit("rev-parse", "origin/main"), client.name)
					client.RunGit("fsck", "--full")
				}
			}
			cloneWithAll := func(operation string) (clients []gitClient) {
				for _, name := range clientNames {
					clients = append(clients, gitClient{testcluster.NewEmptyDirectory(t), name, installation})
				}
				runClients(clients, operation)
				return clients
			}
			node.CreateRepository(name)
			pushCommits(1, 2*fileCount)
			for _, pushCount := range []int{3, []int{130, 10}[seed%2]} {
				pushCommits(2, 3)
				clients := slices.Concat(cloneWithAll("clone"), cloneWithAll("shallow-clone"))
				pushCommits(pushCount, 3)
				runClients(clients, "fetch")

				forkPoint := source.RunGit("rev-parse", chooseElement(random, "main", "main~2"))
				node.Call(http.MethodPost, "/v1/repos/"+name+"/forks", api.ForkRequest{Name: name + "f", Commit: forkPoint}, nil)
				name += "f"
				source.RunGit("update-ref", "refs/heads/main", forkPoint)
			}
			cloneWithAll("clone")
			cloneWithAll("shallow-clone")
		})
	}
}

// Git has supported `archive --remote` over HTTP since 2.44.
func TestRemoteArchiveIsRefusedWithTheRESTCall(t *testing.T) {
	t.Parallel()
	git := findClientInstallation(t) + "/conda/bin/git"
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Nodes[0]
	command := exec.Command(git, "archive", "--remote="+node.GetRemote(node.CreateRepository("clients/archive").Name), "HEAD")
	command.Dir, command.Env = t.TempDir(), gittest.BuildEnvironment()
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "GET "+node.URL+"/v1/repos/clients/archive/archive?ref=")
}
