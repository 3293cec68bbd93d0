package health

import (
	"context"
	"log/slog"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/support/wait"
)

const (
	connectionProbeInterval = time.Second
	redialInterval          = 100 * time.Millisecond
)

// StartConnectionProbe measures the time for which this node cannot dial any peer, or no peer can
// dial it. Calls and Raft messages hide that, because they use a connection of either direction,
// but streams fail. A firewall rule or a wrong --advertise causes it.
func StartConnectionProbe(ctx context.Context, network *transport.Network) *Probe {
	return startProbe(ctx, connectionProbeInterval, func() {
		for hasFailed := false; ; hasFailed = true {
			isConclusive, err := network.DialSelf(ctx)
			// The start of a fault closes every connection, which must not end the stall.
			if err == nil || !isConclusive && (!hasFailed || network.GetFault() == nil) || !wait.Sleep(ctx, redialInterval) {
				return
			}
			slog.Debug("connection probe failed", "error", err)
		}
	})
}
