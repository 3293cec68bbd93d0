package deployment

import (
	"context"
	"net/http"
	"sync"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/internal/support/wait"
)

// These follow deploy/haproxy.cfg. It waits 5 s for an answer, but only 500 ms for the new connection of each check, so
// a timeout of 1 s drops a vanished machine about as early. They leave out its fastinter and leastconn, which not every balancer has.
const (
	checkInterval       = 500 * time.Millisecond
	checkTimeout        = time.Second
	unreadyFailureCount = 2
)

// StartHealthChecks makes PickNode avoid the nodes whose health checks fail. It returns after the first check of each.
func (d *Deployment) StartHealthChecks(ctx context.Context) (stop context.CancelFunc) {
	ctx, stop = context.WithCancel(ctx)
	var firstChecks sync.WaitGroup
	firstChecks.Add(len(d.Nodes))
	for _, node := range d.Nodes {
		go node.checkHealth(ctx, firstChecks.Done)
	}
	firstChecks.Wait()
	return stop
}

func (n *Node) checkHealth(ctx context.Context, markChecked func()) {
	// One connection carries all checks, so that many generators add no TLS handshakes.
	endpoint := *n.Endpoint
	endpoint.Timeout = checkTimeout
	endpoint.PoolConnections()
	failureCount := unreadyFailureCount
	check := func() {
		failureCount++
		if _, err := (gitclient.API{Endpoint: &endpoint}).Call(http.MethodGet, "/readyz", nil); err == nil {
			failureCount = 0
		}
		n.isUnready.Store(failureCount >= unreadyFailureCount)
	}
	check()
	markChecked()
	for wait.Sleep(ctx, checkInterval) {
		check()
	}
}
