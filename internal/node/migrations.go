package node

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"gitfleet/api"
	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

const migrationRetryInterval = time.Minute

// migration brings a data directory of an earlier release up to date. A crash can interrupt it at
// any point, after which the next start runs it again.
type migration struct {
	name string
	// isInBackground is set for a migration that runs while the node serves, until its context ends.
	// The others precede every write to the data directory, and their failure stops the node.
	isInBackground bool
	// run does nothing to a data directory that is up to date.
	run func(*node, context.Context) error
}

var migrations = []migration{
	{name: "raise to the minimum cluster version", run: (*node).raiseToMinVersion},
	{name: "verify extent files", run: (*node).verifyExtentFiles, isInBackground: true},
}

func (n *node) runMigrations(ctx context.Context) error {
	for _, migration := range migrations {
		if migration.isInBackground {
			continue
		}
		if err := migration.run(n, ctx); err != nil {
			return fmt.Errorf("migration %q: %w", migration.name, err)
		}
	}
	return nil
}

// startBackgroundMigrations repeats each of those migrations until it succeeds.
func (n *node) startBackgroundMigrations() error {
	for _, migration := range migrations {
		if migration.isInBackground {
			n.startBackgroundTask(func(ctx context.Context) {
				for err := migration.run(n, ctx); err != nil && ctx.Err() == nil; err = migration.run(n, ctx) {
					slog.Warn("a migration will be repeated", "migration", migration.name, "error", err)
					wait.Sleep(ctx, migrationRetryInterval)
				}
			})
		}
	}
	return nil
}

func (n *node) verifyExtentFiles(ctx context.Context) error { return n.replicas.VerifyExtentFiles(ctx) }

// raiseToMinVersion also initializes an empty directory. It converts nothing, because this release
// reads the formats of every earlier one.
//
// A node reports its stored version, and the cluster follows the highest report, which stops the
// nodes that do not support it. So no node of the cluster may be running below that version.
func (n *node) raiseToMinVersion(ctx context.Context) error {
	if n.versionGate.GetClusterVersion() >= model.MinClusterVersion {
		return nil
	}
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
