package test

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/cgroup"
	"gitfleet/test/testcluster"
)

// singleWorkerCluster serves every repository from one shared worker.
type singleWorkerCluster struct {
	*testcluster.Cluster
	endpoint *gitclient.Endpoint
}

func startSingleWorkerCluster(t *testing.T, flags ...string) singleWorkerCluster {
	if _, err := cgroup.Open(); err != nil {
		prerequisite.ReportMissing(t, "no writable memory cgroup: %v", err)
	}
	if testcluster.HasRaceDetector() {
		t.Skip("the race detector multiplies memory use")
	}
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: append(flags, "--workers=1", "--checkpoint-bytes=33554432")})
	endpoint, err := gitclient.NewEndpoint(cluster.Nodes[0].URL)
	require.NoError(t, err)
	endpoint.Timeout = testcluster.Timeout
	return singleWorkerCluster{cluster, endpoint}
}

func (c singleWorkerCluster) getRemote(repository api.Repository) gitclient.Remote {
	return gitclient.Remote{Endpoint: c.endpoint, Name: repository.Name, Token: repository.Token}
}

func retryRefusals(call func() error) (err error) {
	for err = call(); gitclient.IsRefusal(err); {
		err = call()
	}
	return err
}

func TestWorker_manyInlinePacksStayWithinCgroup(t *testing.T) { pushManyPacks(t, 48, 60<<10) }

func TestWorker_manyRowExtentsStayWithinCgroup(t *testing.T) { pushManyPacks(t, 12, 240<<10) }

func pushManyPacks(t *testing.T, pushCount, fileBytes int) {
	cluster := startSingleWorkerCluster(t)
	var clients errgroup.Group
	for index := range 96 {
		remote := cluster.getRemote(cluster.Nodes[0].CreateRepository(fmt.Sprint("packs/", index)))
		clients.Go(func() (err error) {
			var tip object.ID
			for number := 0; number < pushCount && err == nil; number++ {
				var builder gittest.PackBuilder
				update := gitclient.Update{Ref: "refs/heads/main", Old: tip}
				tip = builder.AddCommit(testcluster.GenerateBytes(uint64(number), fileBytes), tip)
				update.New = tip
				err = retryRefusals(func() error {
					return remote.Push(gitclient.PushRequest{Updates: []gitclient.Update{update}, Pack: builder.Encode()})
				})
				if err == nil && number%4 == 3 {
					err = retryRefusals(func() error {
						_, err := remote.Fetch(gitclient.FetchRequest{Ref: "HEAD", Pack: io.Discard})
						return err
					})
				}
			}
			return err
		})
	}
	require.NoError(t, clients.Wait())
	require.Zero(t, cluster.SumMetric("gitfleet_worker_crashes_total"))
}

func TestWorker_manyLargeRefSetsStayWithinCgroup(t *testing.T) {
	cluster := startSingleWorkerCluster(t)
	var clients errgroup.Group
	var remotes []gitclient.Remote
	for index := range 8 {
		var builder gittest.PackBuilder
		remote, tip := cluster.getRemote(cluster.Nodes[0].CreateRepository(fmt.Sprint("refs/", index))), builder.AddCommit(nil)
		request := gitclient.PushRequest{Pack: builder.Encode()}
		for number := range 50_000 {
			request.Updates = append(request.Updates, gitclient.Update{Ref: fmt.Sprint("refs/tags/", number), New: tip})
		}
		require.NoError(t, retryRefusals(func() error { return remote.Push(request) }))
		fork := cluster.Nodes[0].ForkRepository(remote.Name, remote.Name+"-fork")
		remotes = append(remotes, remote, cluster.getRemote(fork))
	}
	for _, remote := range slices.Repeat(remotes, 3) {
		clients.Go(func() error {
			return retryRefusals(func() error {
				if _, err := remote.ListRefs(); err != nil {
					return err
				}
				return remote.Push(gitclient.PushRequest{})
			})
		})
	}
	require.NoError(t, clients.Wait())
	require.Zero(t, cluster.SumMetric("gitfleet_worker_crashes_total"))
}
