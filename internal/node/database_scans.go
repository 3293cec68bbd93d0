package node

import (
	"context"
	"time"

	"gitfleet/internal/support/wait"
)

const (
	// maxDatabaseScanDelay lets a node verify its replicas that cannot become ready without that, or at all.
	maxDatabaseScanDelay  = 3 * time.Second
	readinessPollInterval = 50 * time.Millisecond
)

// startDatabaseScans lets the replicas scan their databases once the node is ready.
func (n *node) startDatabaseScans() error {
	ctx, cancel := context.WithTimeout(context.Background(), maxDatabaseScanDelay)
	done := make(chan struct{})
	n.addCloser(func() { cancel(); <-done })
	go func() {
		defer close(done)
		defer n.resumeDatabaseScans()
		for wait.Sleep(ctx, readinessPollInterval) {
			if n.placement.IsReady() {
				return
			}
		}
	}()
	return nil
}
