package test

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

const mainRef = "refs/heads/main"

func addCommitOfTree(builder *gittest.PackBuilder, tree object.ID, message string) object.ID {
	const signature = "Test <test@example.com> 1700000000 +0000"
	return builder.AddObject(object.TypeCommit, fmt.Appendf(nil, "tree %s\nauthor %s\ncommitter %s\n\n%s\n", tree, signature, signature, message))
}

// encodeWideTree returns a tree of count files, whose names start with prefix.
func encodeWideTree(prefix string, count int, blob object.ID) (tree []byte) {
	for number := range count {
		tree = object.AppendTreeEntry(tree, object.ModeFile, fmt.Appendf(nil, "%s%07d", prefix, number), blob)
	}
	return tree
}

func pushCommit(remote gitclient.Remote, builder *gittest.PackBuilder, ref string, commit object.ID) error {
	request := gitclient.PushRequest{Updates: []gitclient.Update{{Ref: ref, New: commit}}, Pack: builder.Encode()}
	return retryRefusals(func() error { return remote.Push(request) })
}

// createRepository returns a repository whose main branch is the commit that build adds.
func (c singleWorkerCluster) createRepository(t *testing.T, name string, build func(*gittest.PackBuilder) object.ID) (gitclient.Remote, object.ID) {
	var builder gittest.PackBuilder
	remote, commit := c.getRemote(c.Nodes[0].CreateRepository(name)), build(&builder)
	require.NoError(t, pushCommit(remote, &builder, mainRef, commit))
	return remote, commit
}

// callRepository sends a REST request, and repeats it while it is refused.
func (c singleWorkerCluster) callRepository(remote gitclient.Remote, method, path string, body any) error {
	for {
		err := c.Nodes[0].TryCall(method, "/v1/repos/"+remote.Name+path, body, nil)
		if response, ok := errors.AsType[*testcluster.Response](err); !ok || response.StatusCode != http.StatusTooManyRequests {
			return err
		}
	}
}

func newCommitRequest(branch string, parent object.ID, paths ...string) api.CommitRequest {
	request := api.CommitRequest{
		Branch: branch, ExpectedParent: parent.String(), CreateBranch: true, Message: "Edit", Author: api.Signature{Name: "Test", Email: "test@example.com"},
	}
	for _, path := range paths {
		request.Changes = append(request.Changes, api.FileChange{Path: path, Content: new(branch + path)})
	}
	return request
}

// runClients requires that 32 concurrent calls of run succeed and that no worker dies.
func (c singleWorkerCluster) runClients(t *testing.T, run func(client int) error) {
	crashCount := c.SumMetric("gitfleet_worker_crashes_total")
	var clients errgroup.Group
	for client := range 32 {
		clients.Go(func() error { return run(client) })
	}
	err := clients.Wait()
	require.Equal(t, crashCount, c.SumMetric("gitfleet_worker_crashes_total"), "workers died")
	require.NoError(t, err)
}

func TestWorker_largeContentRequestsKillNoWorker(t *testing.T) {
	cluster := startSingleWorkerCluster(t)
	buildWide := func(prefix string, count int) func(*gittest.PackBuilder) object.ID {
		return func(builder *gittest.PackBuilder) object.ID {
			tree := encodeWideTree(prefix, count, builder.AddObject(object.TypeBlob, nil))
			return addCommitOfTree(builder, builder.AddObject(object.TypeTree, tree), "Add")
		}
	}
	t.Run("commits to a wide directory", func(t *testing.T) {
		remote, tip := cluster.createRepository(t, "content/wide", buildWide("file", 40_000))
		cluster.runClients(t, func(client int) error {
			return cluster.callRepository(remote, http.MethodPost, "/commits", newCommitRequest(fmt.Sprint("b", client), tip, "new"))
		})
	})
	t.Run("commits of many deep paths", func(t *testing.T) {
		remote, tip := cluster.createRepository(t, "content/deep", buildWide("file", 1))
		var paths []string
		for number := range 1000 {
			paths = append(paths, fmt.Sprint(number, strings.Repeat("/d", 3)))
		}
		cluster.runClients(t, func(client int) error {
			return cluster.callRepository(remote, http.MethodPost, "/commits", newCommitRequest(fmt.Sprint("b", client), tip, paths...))
		})
	})
	t.Run("pages of names that JSON escapes", func(t *testing.T) {
		remote, _ := cluster.createRepository(t, "content/names", buildWide(strings.Repeat("\x01", 500), 1000))
		var builder gittest.PackBuilder
		require.NoError(t, pushCommit(remote, &builder, "refs/heads/other", builder.AddCommit(nil)))
		cluster.runClients(t, func(client int) error {
			return cluster.callRepository(remote, http.MethodGet, []string{"/tree?limit=1000", "/compare?base=other&limit=1000"}[client%2], nil)
		})
	})
	t.Run("large commit messages", func(t *testing.T) {
		remote, _ := cluster.createRepository(t, "content/message", func(builder *gittest.PackBuilder) object.ID {
			return addCommitOfTree(builder, builder.AddObject(object.TypeTree, nil), strings.Repeat("\x01", 1<<20))
		})
		cluster.runClients(t, func(int) error { return cluster.callRepository(remote, http.MethodGet, "/commits", nil) })
	})
}

func TestWorker_largeGitRequestsKillNoWorker(t *testing.T) {
	cluster := startSingleWorkerCluster(t)
	buildSmall := func(builder *gittest.PackBuilder) object.ID { return builder.AddCommit(nil) }
	createRepositories := func(prefix string) (remotes []gitclient.Remote, tip object.ID) {
		remotes = make([]gitclient.Remote, 32)
		for index := range remotes {
			remotes[index], tip = cluster.createRepository(t, fmt.Sprint(prefix, index), buildSmall)
		}
		return remotes, tip
	}
	t.Run("delta chains in small packs", func(t *testing.T) {
		remotes, _ := createRepositories("chains/")
		const size, depth = 1900 << 10, 8
		var builder gittest.PackBuilder
		builder.AddObject(object.TypeBlob, make([]byte, size))
		for number := range depth {
			builder.AddOffsetDelta(gittest.EncodeDelta(size+number, 1, "x"))
		}
		blob := gittest.ComputeID(object.TypeBlob, append(make([]byte, size), bytes.Repeat([]byte("x"), depth)...))
		commit := addCommitOfTree(&builder, builder.AddObject(object.TypeTree, encodeWideTree("f", 1, blob)), "Add")
		cluster.runClients(t, func(client int) error {
			if err := pushCommit(remotes[client], &builder, "refs/heads/chain", commit); err != nil {
				return err
			}
			return cluster.callRepository(remotes[client], http.MethodGet, "/raw?path=f0000000&ref=chain", nil)
		})
	})
	t.Run("ref names with many directories", func(t *testing.T) {
		remotes, tip := createRepositories("names/")
		var request gitclient.PushRequest
		for number := range 3000 {
			request.Updates = append(request.Updates, gitclient.Update{Ref: fmt.Sprint("refs/tags/", number, strings.Repeat("/d", 490)), New: tip})
		}
		request.Pack = new(gittest.PackBuilder).Encode()
		cluster.runClients(t, func(client int) error {
			if client >= 2 {
				return nil
			}
			if err := retryRefusals(func() error { return remotes[client].Push(request) }); err != nil {
				return err
			}
			return cluster.callRepository(remotes[client], http.MethodGet, "/refs?limit=1000", nil)
		})
	})
	t.Run("fetches of a huge tree with many haves", func(t *testing.T) {
		remote, _ := cluster.createRepository(t, "git/tree", func(builder *gittest.PackBuilder) object.ID {
			tree := encodeWideTree(strings.Repeat("f", 2000), 7000, builder.AddObject(object.TypeBlob, nil))
			return addCommitOfTree(builder, builder.AddObject(object.TypeTree, tree), "Add")
		})
		cluster.runClients(t, func(client int) error {
			haves := slices.Repeat([]object.ID{gittest.ComputeID(object.TypeBlob, []byte{byte(client)})}, 10_000)
			return retryRefusals(func() error {
				_, err := remote.Fetch(gitclient.FetchRequest{Ref: mainRef, Haves: haves, Depth: 1, Pack: io.Discard})
				return err
			})
		})
	})
}

func TestWorker_largeActorsStayInTheirOwnWorkers(t *testing.T) {
	cluster := startSingleWorkerCluster(t)
	var remotes []gitclient.Remote
	var tip object.ID
	for index := range 6 {
		var builder gittest.PackBuilder
		remote := cluster.getRemote(cluster.Nodes[0].CreateRepository(fmt.Sprint("refs/", index)))
		tip = builder.AddCommit(nil)
		request := gitclient.PushRequest{Pack: builder.Encode()}
		for number := range 90_000 {
			request.Updates = append(request.Updates, gitclient.Update{Ref: fmt.Sprint("refs/tags/", number), New: tip})
		}
		require.NoError(t, retryRefusals(func() error { return remote.Push(request) }))
		remotes = append(remotes, remote)
	}
	const roundCount = 10
	activationCount := cluster.SumMetric("gitfleet_actor_activations_total")
	for range roundCount {
		for _, remote := range remotes {
			require.NoError(t, cluster.callRepository(remote, http.MethodGet, "/refs?limit=1", nil))
		}
	}
	// A worker that was slowed down for 500 ms is replaced, so a few more are allowed.
	require.Less(t, cluster.SumMetric("gitfleet_actor_activations_total")-activationCount, float64(roundCount*len(remotes)/2))
	cluster.runClients(t, func(client int) error {
		return pushCommit(remotes[client%len(remotes)], new(gittest.PackBuilder), fmt.Sprint("refs/heads/b", client), tip)
	})
}

func TestNode_boundsWorkersByItsMemory(t *testing.T) {
	const maxWorkerCount = 8 // What 2 GiB hold besides the heap.
	cluster := startSingleWorkerCluster(t, "--memory-bytes=2GiB")
	cluster.runClients(t, func(client int) error {
		var created api.Repository
		if err := cluster.Nodes[0].TryCall(http.MethodPost, "/v1/repos", api.CreateRequest{Name: fmt.Sprint("large/", client)}, &created); err != nil {
			return err
		}
		var builder gittest.PackBuilder
		remote, commit := cluster.getRemote(created), builder.AddCommit(testcluster.GenerateBytes(uint64(client), model.MaxRowPackBytes+2<<20))
		if err := pushCommit(remote, &builder, mainRef, commit); err != nil {
			return err
		}
		_, err := remote.Fetch(gitclient.FetchRequest{Ref: mainRef, Depth: 1, Pack: io.Discard})
		return errors.Join(err, cluster.callRepository(remote, http.MethodGet, "/archive", nil))
	})
	require.LessOrEqual(t, cluster.SumMetric("gitfleet_workers"), float64(maxWorkerCount+2*2)) // A follower has a shared and a spare worker.
}

func TestNode_sendsRepeatedClonesFromPageCache(t *testing.T) {
	const packBytes = 100 << 20
	cluster := startSingleWorkerCluster(t)
	remote, _ := cluster.createRepository(t, "hot/pack", func(builder *gittest.PackBuilder) object.ID {
		return builder.AddCommit(testcluster.GenerateBytes(1, packBytes))
	})
	node, err := procfs.NewProc(cluster.Nodes[0].PID)
	require.NoError(t, err)
	var checksums []uint32
	var anonymousBytes []uint64
	for range 16 {
		checksum := crc32.NewIEEE()
		_, err := remote.Fetch(gitclient.FetchRequest{Ref: mainRef, Pack: checksum})
		require.NoError(t, err)
		status, err := node.NewStatus()
		require.NoError(t, err)
		checksums, anonymousBytes = append(checksums, checksum.Sum32()), append(anonymousBytes, status.RssAnon)
	}
	require.Len(t, slices.Compact(checksums), 1)
	require.Less(t, slices.Max(anonymousBytes), anonymousBytes[0]+packBytes/2)
}

func TestWorkers_eachActiveRepositoryHasItsOwnByDefault(t *testing.T) {
	t.Parallel()
	const repositoryCount = 14
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, NodeFlags: []string{"--cpus=2", "--memory-bytes=8GiB"}})
	node, workTree := cluster.Nodes[0], testcluster.NewWorkTree(t)
	workTree.CommitFile("a", nil)
	for index := range repositoryCount {
		workTree.RunGit("push", node.GetRemote(node.CreateRepository(fmt.Sprint("team/active-", index)).Name), "main")
	}
	workerCount := cluster.SumMetric("gitfleet_workers")
	knownbug.ExpectFailure(t, "small repositories share a cgroup", func(t require.TestingT) {
		require.GreaterOrEqual(t, workerCount, float64(repositoryCount))
	})
}
