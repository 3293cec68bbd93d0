package faults

import (
	"bytes"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/workload"
	"gitfleet/test/testcluster"
)

const roundTripTime = 100 * time.Millisecond

// copyWithDelay delays each byte by the time that delay holds when it is read.
func copyWithDelay(output io.WriteCloser, input io.Reader, delay *atomic.Int64) {
	type segment struct {
		data []byte
		due  time.Time
	}
	segments := make(chan segment, 1024)
	go func() {
		defer output.Close()
		for next := range segments {
			time.Sleep(time.Until(next.due))
			_, _ = output.Write(next.data) // The other direction fails too if this does.
		}
	}()
	defer close(segments)
	for buffer := make([]byte, 64<<10); ; {
		count, err := input.Read(buffer)
		if err != nil {
			return
		}
		segments <- segment{bytes.Clone(buffer[:count]), time.Now().Add(time.Duration(delay.Load()))}
	}
}

func serveDelayProxy(listener net.Listener, address string, delay *atomic.Int64) {
	for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
		if outgoing, err := net.Dial("tcp", address); err == nil {
			go copyWithDelay(outgoing, incoming, delay)
			go copyWithDelay(incoming, outgoing, delay)
		} else {
			incoming.Close()
		}
	}
}

// BenchmarkRoundTrips delays the traffic between nodes, and reports the median latency of each
// operation through a node without a replica, in round trips.
func BenchmarkRoundTrips(b *testing.B) {
	var delay atomic.Int64
	cluster := testcluster.Start(b, testcluster.Options{NodeCount: *nodeCount, ConfigureNode: func(node *testcluster.Node) {
		proxy := listenOnLoopback(b)
		node.Command = append(node.Command, "--advertise="+proxy.Addr().String())
		go serveDelayProxy(proxy, node.PeerAddress, &delay)
	}})
	cluster.WaitUntilBalanced()
	// Connections to seeds bypass the proxies, so a restart makes every node dial advertised addresses.
	cluster.KillAll()
	for _, node := range cluster.Nodes {
		node.Command = slices.DeleteFunc(node.Command, func(argument string) bool { return strings.HasPrefix(argument, "--seeds=") })
	}
	cluster.StartAll()
	cluster.WaitUntilBalanced()
	const name, ref = "team/app", "refs/heads/main"
	cluster.Nodes[0].CreateRepository(name)
	replicas := cluster.Nodes[0].GetPlacement(name).Replicas
	gateway := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *testcluster.Node) bool { return !slices.Contains(replicas, node.ID) })]
	endpoint, err := gitclient.NewEndpoint(gateway.URL)
	require.NoError(b, err)
	remote := gitclient.Remote{Endpoint: endpoint, Name: name, Token: cluster.AdminToken}
	baseline := workload.NewBaseline(1, workload.Shape{FileCount: 48, CommitCount: 2})
	require.NoError(b, remote.Push(gitclient.PushRequest{Updates: []gitclient.Update{{Ref: ref, New: baseline.GetTip()}}, Pack: baseline.Pack}))
	branch := baseline.NewBranch(1)

	delay.Store(int64(roundTripTime / 2))
	latencies := map[string][]time.Duration{}
	timeOperation := func(operation string, run func() error) {
		start := time.Now()
		require.NoError(b, run())
		latencies[operation] = append(latencies[operation], time.Since(start))
	}
	for b.Loop() {
		change := branch.PrepareChange(1)
		timeOperation("push", func() error {
			return remote.Push(gitclient.PushRequest{Updates: []gitclient.Update{{Ref: ref, Old: change.Old, New: change.New}}, Pack: change.Pack})
		})
		haves := branch.ListHistory(branch.CountCommits(), gitclient.MaxHaves, false)
		branch.AcceptChange(change)
		timeOperation("fetch", func() error {
			_, err := remote.Fetch(gitclient.FetchRequest{Ref: ref, Haves: haves, Pack: io.Discard})
			return err
		})
		timeOperation("read", func() error {
			_, err := remote.ListRefs()
			return err
		})
	}
	for operation, samples := range latencies {
		slices.Sort(samples)
		b.ReportMetric(float64(samples[len(samples)/2])/float64(roundTripTime), "round-trips/"+operation)
	}
}
