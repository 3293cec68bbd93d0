package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/client"
)

func TestLoadConfig_usesLocalClusterOnlyWithoutVariables(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"GITFLEET_URL", "GITFLEET_TOKEN", "GITFLEET_DATA_DIR"} {
		t.Setenv(name, "")
	}
	require.NoError(t, os.Mkdir("gitfleet-data", 0o700))
	require.NoError(t, os.WriteFile("gitfleet-data/cluster.json", []byte(`{"admin_token": "local", "nodes": [{"url": "http://n0.test"}]}`), 0o600))
	actual, err := loadConfig()
	require.NoError(t, err)
	require.Equal(t, client.Config{URLs: []string{"http://n0.test"}, Token: "local"}, actual)

	t.Setenv("GITFLEET_URL", "http://other.test")
	_, err = loadConfig()
	require.ErrorContains(t, err, "GITFLEET_TOKEN")
}
