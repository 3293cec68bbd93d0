package deployment

import (
	"context"
	"net/http"

	"gitfleet/bench/gitclient"
	"gitfleet/internal/support/wait"
)

// ExcludeWhileUnready checks the node as often as deploy/haproxy.cfg does, until ctx ends.
func (n *Node) ExcludeWhileUnready(ctx context.Context) {
	for wait.Sleep(ctx, exclusionPeriod/2) {
		if _, err := (gitclient.API{Endpoint: n.Endpoint}).Call(http.MethodGet, "/readyz", nil); err != nil {
			n.Exclude()
		}
	}
}
