package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/proxy/tunnel"
)

func TestPin_advancesOnlyFromItsCurrentRecovery(t *testing.T) {
	directory := t.TempDir()
	p, err := openPin(directory)
	require.NoError(t, err)
	require.NoError(t, p.checkClusterID("cluster"))
	sent := p.getCluster()
	require.True(t, p.acceptResponse(sent, ""))
	require.True(t, p.acceptResponse(sent, "survivors"))
	require.True(t, p.acceptResponse(sent, "survivors"))
	require.False(t, p.acceptResponse(sent, ""), "a banned node answers a request from before the recovery")
	require.False(t, p.acceptResponse(sent, "banned"), "the banned nodes have run a recovery of their own")

	p, err = openPin(directory)
	require.NoError(t, err)
	require.Equal(t, "survivors", p.getCluster().RecoveryID)
	require.Error(t, p.checkClusterID("other"))
}

func TestPin_keepsConcurrentRecoveriesInAnyOrder(t *testing.T) {
	directory := t.TempDir()
	p, err := openPin(directory)
	require.NoError(t, err)
	initial := p.getCluster()
	require.True(t, p.acceptResponse(initial, "first"))
	require.True(t, p.acceptResponse(p.getCluster(), "second"))
	require.False(t, p.acceptResponse(initial, "second"), "the node may lack the first recovery")
	sent := p.getCluster()
	for _, laterID := range []string{"first", "", "first"} {
		require.True(t, p.acceptResponse(sent, laterID))
	}
	require.Same(t, sent, p.getCluster())

	p, err = openPin(directory)
	require.NoError(t, err)
	var head tunnel.RequestHead
	p.setRecoveryIDs(&head)
	require.Equal(t, tunnel.RequestHead{RecoveryID: "second", EarlierRecoveryIDs: []string{"first"}}, head)
}
