package node

import (
	"context"
	"time"

	"gitfleet/internal/cluster/health"
)

// abortDelay lets the requests that do not depend on a fault finish, or fail with an error.
const abortDelay = time.Second

func (n *node) startConnectionProbe() error {
	ctx, cancel := context.WithCancel(context.Background())
	n.addCloser(cancel)
	n.connectionProbe = health.StartConnectionProbe(ctx, n.network)
	return nil
}

func (n *node) startHealthMonitor() error {
	ctx, cancel := context.WithCancel(context.Background())
	n.addCloser(cancel)
	disk := health.StartDiskProbe(ctx, n.config.DataDirectory)
	monitor := health.NewMonitor(health.Config{
		Network: n.network, Directory: n.directory, ListPeers: n.directory.ListPeers, OnChange: n.applyHealth,
		Resources: []health.Resource{
			{Name: "disk", GetStall: disk.GetStall}, {Name: "workers", GetStall: n.workers.GetStall},
			{Name: "connections", GetStall: n.connectionProbe.GetStall}, {Name: "databases", GetStall: n.fileProbe.GetStall},
		},
	})
	go n.fileProbe.Run(ctx)
	go monitor.Run(ctx)
	go health.RunFailureProbe(ctx, n.extents.CheckDirectories, n.placement.SetExtentStoreFailing)
	return nil
}

func (n *node) applyHealth(isHealthy bool) {
	n.host.SetHealthy(isHealthy)
	if !isHealthy {
		time.AfterFunc(abortDelay, n.abortRequestsIfFaulty)
	}
}

func (n *node) abortRequestsIfFaulty() {
	if n.network.GetFault() != nil {
		n.gateway.AbortRequests()
	}
}
