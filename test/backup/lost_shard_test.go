package backup

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/storage/objectstore"
	"gitfleet/test/testcluster"
)

func TestRestore_namesTheForksThatInheritFromARecreatedShard(t *testing.T) {
	t.Parallel()
	const shardCount = 4
	f := &fixture{Cluster: testcluster.Start(t, testcluster.Options{NodeCount: 6, ShardCount: shardCount}), t: t}
	f.admin = f.newClient(testcluster.Timeout)
	var err error
	f.store, err = objectstore.Open(t.TempDir(), objectstore.S3Config{})
	require.NoError(t, err)
	f.WaitUntilBalanced()
	f.Nodes[0].CreateRepository("team/base")
	f.commitFile("team/base", rowBytes)
	lostNodes, forkName := f.Nodes[0].GetPlacement("team/base").Replicas, ""
	for index := 0; ; index++ {
		require.Less(t, index, 50, "every shard is on the nodes %v", lostNodes)
		forkName = fmt.Sprint("team/fork-", index)
		f.forkRepository("team/base", api.ForkRequest{Name: forkName})
		if slices.ContainsFunc(f.Nodes[0].GetPlacement(forkName).Replicas, func(id string) bool { return !slices.Contains(lostNodes, id) }) {
			break
		}
		require.NoError(t, f.admin.PurgeRepository(t.Context(), forkName))
	}
	expectedRefs := f.listRefs(forkName)
	f.createBackup(f.admin)

	// The fork may keep only one replica, which must have it. The status counts entries that are one heartbeat old.
	time.Sleep(time.Second)
	f.WaitUntilHealthy()
	f.KillAll()
	for _, id := range lostNodes {
		f.GetNode(id).RemoveData()
	}
	for _, node := range f.Nodes {
		node.Start()
	}
	testcluster.WaitUntil(t, func() error {
		// Each request is refused if no shard needs it.
		_ = f.Nodes[0].TryCall(http.MethodPost, "/v1/cluster/force-recover?accept_data_loss=true&survivors=1&lost="+strings.Join(lostNodes, ","), nil, nil)
		for shard := range shardCount + 1 {
			_ = f.Nodes[0].TryCall(http.MethodPost, fmt.Sprintf("/v1/cluster/shards/%d/recreate?survivors=%d", shard, len(f.Nodes)), nil, nil)
		}
		return f.Nodes[0].TryCall(http.MethodGet, "/v1/repos?namespace=team", nil, nil)
	})
	f.WaitUntilHealthy()
	report := f.restoreBackup(f.admin, backup.RestoreOptions{})
	require.Len(t, report.Failures, 1)
	require.Equal(t, forkName, report.Failures[0].Name)
	require.NoError(t, f.admin.PurgeRepository(t.Context(), forkName))
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{}).Failures)
	f.requireIntact(forkName, expectedRefs)
}

func TestRestore_namesTheRestrictedForkThatHasLostAFlattenedLayer(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository(getLevelName("team", 0))
	for depth := range lastDepth {
		commit := f.pushFile(tree, getLevelName("team", depth), inlineBytes)
		f.forkRepository(getLevelName("team", depth), api.ForkRequest{Name: getLevelName("team", depth+1), Commit: commit})
	}
	f.createBackup(f.admin)
	options := backup.RestoreOptions{Selection: getLevelName("team", lastDepth-1)}
	require.EqualValues(t, 1, f.restoreBackup(f.admin, options).PresentCount)

	message, err := (&backupapi.ExportCall{Name: options.Selection, LayerID: model.LayerID{Repo: model.NewRepoID(1)}}).MarshalMsg(nil)
	require.NoError(t, err)
	response, err := f.admin.CallBackupOperation(t.Context(), backupapi.ExportOperation, message, nil)
	require.NoError(t, err)
	var exported backupapi.ExportResponse
	_, err = exported.UnmarshalMsg(response)
	require.NoError(t, err)
	flattened := exported.Repository.State.Lineage.Flattened
	require.NotEmpty(t, flattened)
	report := f.restoreBackup(interceptedCluster{f.admin, func(operation string, message []byte, forward func() error) error {
		var call backupapi.ExportCall
		if _, err := call.UnmarshalMsg(message); err == nil && operation == backupapi.ExportOperation && call.LayerID == flattened[0] {
			return &client.Error{StatusCode: http.StatusNotFound, Code: client.CodeNotFound, Message: "the version no longer exists"}
		}
		return forward()
	}}, options)
	require.Len(t, report.Failures, 1)
}
