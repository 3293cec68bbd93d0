package placement

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
)

func TestStateMachine_Apply_isACompareAndSwapOnTheMapVersion(t *testing.T) {
	directory := openTestDirectory(t, t.TempDir(), 1)
	machine, err := NewReceiver(directory, new(transporttest.Cluster).StartNetwork(t, 1)).OpenStateMachine()
	require.NoError(t, err)
	applyUpdate := func(update *plan.Update) bool {
		entry, err := update.MarshalMsg([]byte{byte(model.SupportedClusterVersion)})
		require.NoError(t, err)
		return machine.Apply(1, entry).(bool)
	}
	initial := createMap(3)
	require.True(t, applyUpdate(initial.GetChanges(0)))
	require.True(t, applyUpdate(initial.NewUpdate(nil, nil)))
	require.False(t, applyUpdate(initial.NewEpoch()), "it was planned from an earlier version")
	require.Equal(t, initial.Version+1, directory.view.Load().Version)

	position, obstacle := multiraft.Position{Index: 3}, directory.getCheckpointPath()
	require.NoError(t, os.MkdirAll(obstacle, 0o700))
	require.Error(t, machine.BeginCheckpoint(position)(t.Context()))
	require.Zero(t, machine.GetCheckpoint().Index)
	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, machine.BeginCheckpoint(position)(t.Context()))
	require.Equal(t, position, machine.GetCheckpoint())
}

func TestReadMapFile_ignoresAFileWithAnyDamagedByte(t *testing.T) {
	path := filepath.Join(t.TempDir(), "map")
	require.NoError(t, writeMapFile(path, &storedMap{Map: plan.Map{Version: 7}}))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range content {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, content[:offset]} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			stored, err := readMapFile(path)
			require.NoError(t, err)
			require.Zero(t, *stored, "offset %d", offset)
		}
	}
}
