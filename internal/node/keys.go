package node

import (
	"context"
	"fmt"

	"gitfleet/internal/cluster/keyring"
)

// watchKeys makes the network follow the secret file and the retirements of the placement map.
func (n *node) watchKeys() error {
	n.directory.SetKeyWatcher(n.keys)
	n.keys.Subscribe(func(keys keyring.UsableKeys) {
		var secrets [][]byte
		for _, key := range keys.PeerSecrets {
			secrets = append(secrets, key.Secret)
		}
		if err := n.network.SetSecrets(secrets); err != nil {
			n.reportFailure(fmt.Errorf("use the cluster secrets: %w", err))
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	n.addCloser(cancel)
	go n.keys.Run(ctx)
	return nil
}
