package testcluster

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

// GetRecoveryPath returns the path and query of a forced recovery without lost, which expects at least one survivor.
func GetRecoveryPath(lost ...*Node) string { return GetRecoveryPathWithSurvivors(1, lost...) }

// GetRecoveryPathWithSurvivors is GetRecoveryPath for at least survivorCount survivors.
func GetRecoveryPathWithSurvivors(survivorCount int, lost ...*Node) string {
	var names []string
	for _, node := range lost {
		names = append(names, node.ID)
	}
	return fmt.Sprintf("/v1/cluster/force-recover?accept_data_loss=true&survivors=%d&lost=%s", survivorCount, strings.Join(names, ","))
}

// ForceRecover repeats a forced recovery without lost until it succeeds, because other nodes may still be starting.
func (c *Client) ForceRecover(lost ...*Node) (result api.RecoveryResult) {
	c.t.Helper()
	WaitUntil(c.t, func() error { return c.TryCall(http.MethodPost, GetRecoveryPath(lost...), nil, &result) })
	return result
}

// WaitUntilBanned waits until the running node answers that its disk is banned.
func (n *Node) WaitUntilBanned() {
	n.t.Helper()
	WaitUntil(n.t, func() error {
		require.True(n.t, n.IsRunning(), "node %s has exited", n.ID)
		if err := n.TryCall(http.MethodGet, "/readyz", nil, nil); err == nil || !strings.Contains(err.Error(), "see the log of node") {
			return fmt.Errorf("node %s is not banned; /readyz: %v", n.ID, err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
}
