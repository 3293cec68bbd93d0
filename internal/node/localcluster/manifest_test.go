package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadManifest_refusesUnknownVersion(t *testing.T) {
	cluster := &Cluster{Version: manifestVersion + 1, config: Config{Directory: t.TempDir()}}
	require.NoError(t, cluster.WriteManifest())
	_, err := ReadManifest(cluster.GetManifestPath())
	require.ErrorContains(t, err, "format version 2")
}
