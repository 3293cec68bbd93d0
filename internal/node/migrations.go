package node

import (
	"context"
	"fmt"

	"gitfleet/api"
	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

// migration brings a data directory of an earlier release up to date. A crash can interrupt it at
// any point, after which the next start runs it again.
type migration struct {
	name string
	// isPending reports whether the data directory still needs the migration.
	isPending func(*node) bool
	run       func(*node, context.Context) error
}

// migrations run in this order, before anything else writes to the data directory.
var migrations = []migration{
	{"raise to the minimum cluster version", (*node).isBelowMinVersion, (*node).raiseToMinVersion},
}

func (n *node) runMigrations(ctx context.Context) error {
	for _, migration := range migrations {
		if !migration.isPending(n) {
			continue
		}
		if err := migration.run(n, ctx); err != nil {
			return fmt.Errorf("migration %q: %w", migration.name, err)
		}
	}
	return nil
}

func (n *node) isBelowMinVersion() bool {
	return n.versionGate.GetClusterVersion() < model.MinClusterVersion
}

// raiseToMinVersion also initializes an empty directory. It converts nothing, because this release
// reads the formats of every earlier one.
//
// A node reports its stored version, and the cluster follows the highest report, which stops the
// nodes that do not support it. So no node of the cluster may be running below that version.
func (n *node) raiseToMinVersion(ctx context.Context) error {
	var secrets [][]byte
	keys, _ := n.keys.GetKeyring()
	for _, key := range keys[api.KeyKindSecret] {
		secrets = append(secrets, key.Secret)
	}
	// The peer address stays unbound, so that nodes that start together do not wait for each other.
	network, err := transport.NewNetwork(transport.Config{
		Self: model.NewNodeID(n.config.Name), Secret: secrets[0], ListenAddress: "127.0.0.1:0",
	})
	if err != nil {
		return err
	}
	defer network.Close()
	if err := network.SetSecrets(secrets); err != nil {
		return err
	}
	if err := placement.CheckPeerVersions(ctx, network, n.config.DataDirectory, n.config.Seeds); err != nil {
		return fmt.Errorf("%w. The data directory is unchanged, so its previous release can start again", err)
	}
	return n.versionGate.RaiseClusterVersion(model.MinClusterVersion)
}
