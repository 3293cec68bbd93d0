package placement

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/versiongate"
	"gitfleet/internal/model"
)

func openTestDirectory(t *testing.T, dataDirectory string, self model.NodeID) *Directory {
	gate, err := versiongate.Open(dataDirectory, "test")
	require.NoError(t, err)
	require.NoError(t, gate.RaiseClusterVersion(model.MinClusterVersion))
	directory, err := OpenDirectory(dataDirectory, self, gate)
	require.NoError(t, err)
	return directory
}

func TestDirectory_persistsMapAndDiscardsCorruptFile(t *testing.T) {
	dataDirectory, m := t.TempDir(), createMap(3)
	openDirectory := func() *Directory {
		return openTestDirectory(t, dataDirectory, m.Nodes[0].ID)
	}
	directory := openDirectory()
	require.Nil(t, directory.GetReplicas(1))
	require.True(t, directory.applyUpdate(m.GetChanges(0)))
	require.NoError(t, directory.saveMap())
	require.Equal(t, m.Shards[1].Replicas, openDirectory().GetReplicas(1))

	data, err := os.ReadFile(directory.getCachePath())
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(directory.getCachePath(), data, 0o600))
	require.Zero(t, openDirectory().GetShardCount())
}

func TestDirectory_ResolveAddress_prefersLatestProcess(t *testing.T) {
	m := createMap(3)
	directory := openTestDirectory(t, t.TempDir(), m.Nodes[0].ID)
	directory.applyUpdate(m.GetChanges(0))
	node := m.Nodes[1]
	for _, announcement := range []struct {
		startedAt                int64
		address, expectedAddress string
	}{
		{node.StartedAt - 1, "older:1", node.Address},
		{node.StartedAt + 2, "newest:1", "newest:1"},
		{node.StartedAt + 1, "newer:1", "newest:1"},
		{node.StartedAt + 3, node.Address, node.Address},
	} {
		identity := node.Identity
		identity.StartedAt, identity.Address = announcement.startedAt, announcement.address
		directory.recordAnnouncement(identity)
		address, _ := directory.ResolveAddress(node.ID)
		require.Equal(t, announcement.expectedAddress, address)
	}
	require.Empty(t, directory.listAnnouncements())
}

func TestDirectory_ignoresAnUpdateThatNamesAnUnknownNode(t *testing.T) {
	m := createMap(3)
	directory := openTestDirectory(t, t.TempDir(), m.Nodes[0].ID)
	require.True(t, directory.applyUpdate(m.GetChanges(0)))
	moved := m.Shards[1]
	moved.Replicas = []model.NodeID{m.Nodes[0].ID, m.Nodes[1].ID, 12345}
	require.False(t, directory.applyUpdate(m.NewUpdate(nil, []plan.Shard{moved})))
	require.Equal(t, m.Shards[1].Replicas, directory.GetReplicas(1))
}

func TestDirectory_requestsTheFullMapAfterAnIgnoredUpdate(t *testing.T) {
	m := createMap(3)
	directory := openTestDirectory(t, t.TempDir(), m.Nodes[0].ID)
	directory.applyUpdate(m.Apply(m.NewUpdate(nil, nil)).GetChanges(0))
	added, moved := plan.NewNode(plan.Identity{Name: "added"}), m.Shards[1]
	moved.Replicas = []model.NodeID{m.Nodes[0].ID, m.Nodes[1].ID, added.ID}
	m = m.Apply(m.NewUpdate([]plan.Node{added}, nil))
	m = m.Apply(m.NewUpdate(nil, []plan.Shard{moved}))
	for _, isApplied := range []bool{false, true} {
		require.Equal(t, isApplied, directory.applyUpdate(m.GetChanges(directory.getBaseVersion())))
	}
	require.Equal(t, m.Version, directory.getBaseVersion())
}
