package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/workload"
	"gitfleet/test/faults/history"
	"gitfleet/test/testcluster"
)

// The harness and the checker recognize the loser of two identical probes by the text of its error.
func TestOperation_IsRepeatedProbe_matchesTheErrorOfANode(t *testing.T) {
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1}).Nodes[0]
	endpoint, err := gitclient.NewEndpoint(node.URL)
	require.NoError(t, err)
	remote := gitclient.Remote{Endpoint: endpoint, Name: "team/app", Token: node.CreateRepository("team/app").Token}
	baseline := workload.NewBaseline(1, workload.Shape{FileCount: 1, CommitCount: 1})
	request := gitclient.PushRequest{Updates: []gitclient.Update{{Ref: "refs/heads/probe", New: baseline.GetTip()}}, Pack: baseline.Pack}

	err = remote.PushWith(func(gitclient.Refs) (gitclient.PushRequest, error) { return request, remote.Push(request) })
	require.Error(t, err)
	require.True(t, (&history.Operation{Kind: history.Probe, Error: err.Error()}).IsRepeatedProbe(), "%v", err)
}
