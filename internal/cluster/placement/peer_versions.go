package placement

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

// CheckPeerVersions fails if one of seeds, or a member in the map that dataDirectory caches, runs below
// model.MinClusterVersion. It writes nothing, and changes no state of a peer.
//
// A peer that does not answer counts as stopped. If its release lacks model.MinClusterVersion, the
// handshakes keep it apart from this node when it returns.
func CheckPeerVersions(ctx context.Context, network *transport.Network, dataDirectory string, seeds []string) error {
	const concurrency = 64
	cached, err := readMapFile(filepath.Join(dataDirectory, directoryName, cacheFileName))
	if err != nil {
		return err
	}
	addresses := slices.Clone(seeds)
	for _, node := range cached.Map.Nodes {
		if !node.Removed {
			addresses = append(addresses, node.Address)
		}
	}
	slices.Sort(addresses)
	calls, callsContext := errgroup.WithContext(ctx)
	calls.SetLimit(concurrency)
	for _, address := range slices.Compact(addresses) {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(callsContext, callTimeout)
			defer cancel()
			if peer, err := describeMethod.Call(ctx, network.Seed(address), &empty{}); err == nil {
				return checkPeerVersion(&peer.CallerInfo, cached.Map.ClusterID)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// checkPeerVersion fails if peer must not run beside this node, whose clusterID is empty until it has joined.
func checkPeerVersion(peer *callerInfo, clusterID string) error {
	const remedy = "stop every node, and then start them all with this release"
	switch {
	case clusterID != "" && peer.ClusterID != "" && peer.ClusterID != clusterID:
		return nil
	case peer.SupportedVersion < model.MinClusterVersion:
		return fmt.Errorf("node %s runs a release that supports only cluster version %d, and this release needs %d; %s",
			peer.Identity.Name, peer.SupportedVersion.Normalize(), model.MinClusterVersion, remedy)
	case peer.ClusterID != "" && peer.ClusterVersion < model.MinClusterVersion:
		return fmt.Errorf("node %s runs at cluster version %d, and this release needs %d; finish the upgrade to the release "+
			"of that node, so that `gitfleet status` shows cluster version %[3]d, or %s",
			peer.Identity.Name, peer.ClusterVersion, model.MinClusterVersion, remedy)
	}
	return nil
}
