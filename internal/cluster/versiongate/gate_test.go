package versiongate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestGate_RaiseClusterVersion_isDurableAndMonotonic(t *testing.T) {
	directory := t.TempDir()
	gate, err := Open(directory, "n1")
	require.NoError(t, err)
	require.Zero(t, gate.GetClusterVersion())
	require.NoError(t, gate.RaiseClusterVersion(model.ClusterVersion3))
	require.NoError(t, gate.RaiseClusterVersion(model.ClusterVersion2))
	require.Error(t, gate.RaiseClusterVersion(model.SupportedClusterVersion+1))
	gate, err = Open(directory, "n1")
	require.NoError(t, err)
	require.Equal(t, model.ClusterVersion3, gate.GetClusterVersion())
}

func TestOpen_leavesDirectoryOfEarlierVersionUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "format.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"version":1,"node_name":"n1"}`), 0o600))
	gate, err := Open(filepath.Dir(path), "n1")
	require.NoError(t, err)
	require.Equal(t, model.ClusterVersion1, gate.GetClusterVersion())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, `{"version":1,"node_name":"n1"}`, string(content))
}

func TestOpen_refusesForeignDirectory(t *testing.T) {
	for content, expectedError := range map[string]string{
		`{"version":258,"node_name":"n1"}`: "format.json has format version 258",
		`{"node_name":"n1"}`:               "format.json has format version 0",
		`{"version":1,"node_name":"n2"}`:   `belongs to node "n2"`,
	} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "format.json"), []byte(content), 0o600))
		_, err := Open(directory, "n1")
		require.ErrorContains(t, err, expectedError)
	}
}
