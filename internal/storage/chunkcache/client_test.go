package chunkcache

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

func TestClient_writesAndMapsExtentWithOneCallEach(t *testing.T) {
	nodes := startNodes(t, 2)
	var calls []string
	for index, node := range nodes {
		mux := transport.NewMux()
		reserveMethod.Handle(mux, node.handleReserve)
		commitMethod.Handle(mux, func(ctx context.Context, request *commitRequest) (*model.Extent, error) {
			calls = append(calls, "commit")
			return node.handleCommit(ctx, request)
		})
		loadMethod.Handle(mux, func(ctx context.Context, request *loadRequest) (*loadResponse, error) {
			calls = append(calls, "load")
			return node.handleLoad(ctx, request)
		})
		nodes[index].client = NewClient(mux, node.GetWriterDirectories())
	}
	extent := nodes[0].writeExtent(t, testStage.NewExtentID(0), testContent)
	for _, node := range nodes { // The first is the replica, and the second has an empty cache.
		file, data, err := node.client.OpenMapped(extent)
		require.NoError(t, err)
		require.Equal(t, testContent, data)
		require.NoError(t, file.Close())
	}
	require.Equal(t, []string{"commit", "load", "load"}, calls)

	_, _, err := nodes[1].client.OpenMapped(model.Extent{ID: testStage.NewExtentID(1), Size: 1})
	require.Error(t, err, "no node has the extent")
}
