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
			{Name: "connections", GetStall: n.connectionProbe.GetStall},
			{Name: "files", GetStall: func() time.Duration { return max(health.SampleFileStall(), n.workers.GetFileStall()) }},
			{Name: "writes", GetStall: n.getEvictionStall},
		},
	})
	go monitor.Run(ctx)
	go health.RunDirectoryChecks(ctx, n.placement.SetDiskFailing)
	return nil
}

// getEvictionStall makes an evicted node faulty, unless its peers are stalled.
func (n *node) getEvictionStall() time.Duration {
	if n.placement.IsEvicted() {
		return 10 * time.Second
	}
	return 0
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
