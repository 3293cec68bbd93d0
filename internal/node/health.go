package node

import (
	"context"
	"time"

	"gitfleet/internal/cluster/health"
)

// abortDelay lets the requests that do not depend on a fault finish, or fail with an error.
const abortDelay = time.Second

func (n *node) startHealthMonitor() error {
	ctx, cancel := context.WithCancel(context.Background())
	n.addCloser(cancel)
	disk := health.StartDiskProbe(ctx, n.config.DataDirectory)
	connections := health.StartConnectionProbe(ctx, n.network)
	monitor := health.NewMonitor(health.Config{
		Network: n.network, Directory: n.directory, OnChange: n.applyHealth,
		Resources: []health.Resource{
			{Name: "disk", GetStall: disk.GetStall}, {Name: "workers", GetStall: n.workers.GetStall},
			{Name: "connections", GetStall: connections.GetStall},
		},
	})
	go monitor.Run(ctx)
	return nil
}

func (n *node) applyHealth(isHealthy bool) {
	if n.host.SetHealthy(isHealthy); !isHealthy {
		time.AfterFunc(abortDelay, n.gateway.AbortRequests)
	}
}
