package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPin_advancesOnlyFromItsCurrentRecovery(t *testing.T) {
	directory := t.TempDir()
	p, err := openPin(directory)
	require.NoError(t, err)
	require.NoError(t, p.checkClusterID("cluster"))
	require.True(t, p.acceptResponse("", ""))
	require.True(t, p.acceptResponse("", "survivors"))
	require.True(t, p.acceptResponse("", "survivors"))
	require.False(t, p.acceptResponse("", ""), "a banned node answers a request from before the recovery")
	require.False(t, p.acceptResponse("", "banned"), "the banned nodes have run a recovery of their own")

	p, err = openPin(directory)
	require.NoError(t, err)
	require.Equal(t, "survivors", p.getRecoveryID())
	require.Error(t, p.checkClusterID("other"))
}
