package upgrade

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// writeVersion5Formats sends the requests that store each of version5Formats.
func writeVersion5Formats(d *dataSet, namespace string) {
	d.node.CreateWithDefaults(namespace + "/unwritten")
	target := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/large-fork", Landing: api.LandingRebase})
	d.pushCommit(target, largePushBytes)
	content := []byte("content of " + target.Name)
	pointer := testcluster.NewLFSPointer(content)
	require.NoError(d.t, d.node.TryUploadLFSObject(target.Name, pointer, content))
	target.CommitFile("model.bin", fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", pointer.OID, pointer.Size))
	d.pushRefs(target)
	d.node.Call(http.MethodPut, "/v1/repos/"+target.Name+"/labels/run", map[string]string{"value": "1"}, nil)
	d.checks = append(d.checks, func(node *testcluster.Node) {
		downloaded, err := node.TryDownloadLFSObject(target.Name, pointer)
		require.NoError(d.t, err)
		require.Equal(d.t, content, downloaded)
		var stored api.Repository
		node.Call(http.MethodGet, "/v1/repos/"+target.Name, nil, &stored)
		require.Equal(d.t, api.LandingRebase, stored.Landing)
		require.EqualValues(d.t, map[string]string{"run": "1"}, stored.Labels)
	})
}

func TestUpgrade_featuresOfVersion5CoverEarlierData(t *testing.T) {
	t.Parallel()
	for release, version := range releaseVersions {
		if version >= model.ClusterVersion5 {
			continue
		}
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			d := startRelease(t, release, testcluster.Options{NodeCount: 1, ShardCount: 1})
			checks := []func(){writeLFSPointers(d), writeForkingToken(d), writeMintingToken(d), writeReviewedFork(d)}
			if d.version >= model.ClusterVersion3 {
				checks = append(checks, writeNamespaceFeed(d))
			}
			d.node.Command = append(d.node.Command, "--lfs-protection=1ms")
			restartWithCurrentBinary(d)
			for _, check := range checks {
				check()
			}
			d.verify(d.node)
		})
	}
}

// writeLFSPointers stores pointers without objects. The returned function uploads those, as a move from another LFS server does.
func writeLFSPointers(d *dataSet) (checkUpgraded func()) {
	parent := d.createRepository("lfs/parent", "sha1")
	earlier, later := []byte("earlier content"), []byte("later content")
	commitPointer := func(content []byte) string {
		pointer := testcluster.NewLFSPointer(content)
		id := parent.CommitFile("model.bin", fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", pointer.OID, pointer.Size))
		d.pushCommit(parent, rowPushBytes)
		return id
	}
	firstCommit := commitPointer(earlier)
	commitPointer(later)
	earlyFork := d.forkRepository(parent, api.ForkRequest{Name: "lfs/early-fork"})
	return func() {
		for _, content := range [][]byte{earlier, later} {
			require.NoError(d.t, d.node.TryUploadLFSObject(parent.Name, testcluster.NewLFSPointer(content), content))
		}
		d.pushCommit(parent, smallPushBytes)
		d.rewindMain(parent)
		require.Positive(d.t, d.pruneNow(parent).RemovedObjects)
		d.node.Call(http.MethodPost, "/v1/repos/lfs/parent/forks", api.ForkRequest{Name: "lfs/restricted", Commit: firstCommit}, nil)
		for name, expected := range map[string][]byte{parent.Name: later, "lfs/restricted": earlier} {
			require.Equal(d.t, expected, d.node.Send(http.MethodGet, "/v1/repos/"+name+"/raw?path=model.bin&lfs=true", nil).Body, name)
		}
		for _, name := range []string{earlyFork.Name, "lfs/restricted"} {
			response, err := d.node.SendLFS(http.MethodGet, name, "objects/"+testcluster.NewLFSPointer(later).OID.String(), nil)
			require.NoError(d.t, err)
			require.Equal(d.t, http.StatusNotFound, response.StatusCode, name)
		}
	}
}

// The token that a fork returned before cluster version 5 has no max_forks. Those of its later forks have the default.
func writeForkingToken(d *dataSet) (checkUpgraded func()) {
	d.node.CreateRepository("tokens/root")
	fork := d.node.ForkRepository("tokens/root", "tokens/fork")
	forkRepeatedly := func(parent api.Repository) (last api.Repository, err error) {
		for index := 0; index <= api.DefaultMaxForks && err == nil; index++ {
			err = d.node.WithToken(parent.Token).TryCall(http.MethodPost, "/v1/repos/"+parent.Name+"/forks", api.ForkRequest{Name: fmt.Sprint(parent.Name, "-", index)}, &last)
		}
		return last, err
	}
	return func() {
		last, err := forkRepeatedly(fork)
		require.NoError(d.t, err)
		_, err = forkRepeatedly(last)
		require.ErrorContains(d.t, err, "max_forks")
	}
}

// A namespace token of the release can mint tokens with the new fields, and its revocation reaches them.
func writeMintingToken(d *dataSet) (checkUpgraded func()) {
	var issuer api.Token
	name := d.node.CreateRepository("minting/app").Name
	d.node.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "minting", Access: api.AccessWrite}, &issuer)
	return func() {
		var minted [2]api.Token
		for index, input := range []api.TokenRequest{
			{Namespace: "minting", Access: api.AccessRead},
			{Repo: name, Access: api.AccessPush, PushRefs: []string{"refs/heads/topic"}},
		} {
			d.node.WithToken(issuer.Token).Call(http.MethodPost, "/v1/tokens", input, &minted[index])
			d.node.WithToken(minted[index].Token).Call(http.MethodGet, "/v1/repos/"+name, nil, nil)
		}
		d.node.Call(http.MethodDelete, "/v1/tokens/"+issuer.ID, nil, nil)
		for _, token := range minted {
			require.Equal(d.t, http.StatusUnauthorized, d.node.WithToken(token.Token).Send(http.MethodGet, "/v1/repos/"+name, nil).StatusCode)
		}
	}
}

func writeReviewedFork(d *dataSet) (checkUpgraded func()) {
	parent := d.createRepository("review/parent", "sha1")
	base := d.pushCommit(parent, largePushBytes)
	fork := d.forkRepository(parent, api.ForkRequest{Name: "review/fork"})
	fork.CommitFile("reviewed", []byte("0123456789\n"))
	head := d.pushCommit(fork, smallPushBytes)
	return func() {
		const path = "/v1/repos/review/fork"
		var log api.CommitList
		d.node.Call(http.MethodGet, path+"/commits?base="+base, nil, &log)
		require.Len(d.t, log.Commits, 2)
		require.Equal(d.t, head, log.Commits[0].ID)
		patch := d.node.Send(http.MethodGet, path+"/diff?path=reviewed&merge_base=true&base="+base, nil).Body
		require.Equal(d.t, fork.RunGit("diff", "--full-index", base, head, "--", "reviewed"), strings.TrimSpace(string(patch)))
		response, err := d.node.TrySend(http.MethodGet, path+"/raw?path=reviewed", nil, http.Header{"Range": {"bytes=2-4"}})
		require.NoError(d.t, err)
		require.Equal(d.t, "234", string(response.Body))
	}
}

// readNamespaceFeed returns the first count events of the namespace "feed" after cursor.
func (d *dataSet) readNamespaceFeed(cursor string, options client.FeedOptions, count int) (events []api.RefEvent) {
	watcher, err := client.New(client.Config{URLs: []string{d.node.URL}, Token: d.cluster.AdminToken})
	require.NoError(d.t, err)
	defer watcher.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(d.t.Context(), testcluster.Timeout)
	defer cancel()
	for event, err := range watcher.WatchNamespaceWithOptions(ctx, "feed", cursor, options) {
		require.NoError(d.t, err)
		if event.Repo == "" {
			continue
		}
		if events = append(events, event); len(events) == count {
			break
		}
	}
	return events
}

// writeNamespaceFeed covers a cursor of the release, and the partitions of rows whose events are not encoded.
func writeNamespaceFeed(d *dataSet) (checkUpgraded func()) {
	const partitionCount = 2
	var targets []*repository
	for index := range 4 {
		targets = append(targets, d.createRepository(fmt.Sprint("feed/", index), "sha1"))
	}
	var commits []string
	var commitsByPartition [partitionCount][]string
	pushToEach := func() {
		for _, target := range targets {
			commit, partition := d.pushCommit(target, smallPushBytes), model.ComputePartitionKey(target.Name)%partitionCount
			commits, commitsByPartition[partition] = append(commits, commit), append(commitsByPartition[partition], commit)
		}
	}
	requireCommits := func(expected []string, cursor string, options client.FeedOptions) {
		require.NotEmpty(d.t, expected)
		for index, event := range d.readNamespaceFeed(cursor, options, len(expected)) {
			require.EqualValues(d.t, expected[index], event.Updates[0].New, "event %d with %+v", index, options)
		}
	}
	pushToEach()
	releasedCursor := d.readNamespaceFeed(api.FirstEventCursor, client.FeedOptions{}, len(targets))[1].Cursor
	return func() {
		pushToEach()
		requireCommits(commits[2:], releasedCursor, client.FeedOptions{})
		for index, expected := range commitsByPartition {
			requireCommits(expected, api.FirstEventCursor, client.FeedOptions{Partition: fmt.Sprint(index, "/", partitionCount)})
		}
		d.deleteRepository(targets[0])
		require.Equal(d.t, targets[0].ID, d.readNamespaceFeed(releasedCursor, client.FeedOptions{Types: []string{api.EventRepoDeleted}}, 1)[0].RepoID)
	}
}
