package chunkcache

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/support/wait"
)

// A cache does not know which of its files have a pruned object. But no request reads those files any
// more, so a shorter retention removes them, and keeps the files that are in use.

const maxConcurrentExpiryCalls = 16

// RequestEarlyExpiry makes every node remove the files that stay unused for minOwnRetention. It does not wait.
func (c *Cache) RequestEarlyExpiry() { c.earlyExpirySignal.Notify() }

// runEarlyExpiryCalls can pause between its rounds, because each takes effect for longer than the pause.
func (c *Cache) runEarlyExpiryCalls() {
	for c.earlyExpirySignal.Wait(c.lifetime) {
		var calls errgroup.Group
		calls.SetLimit(maxConcurrentExpiryCalls)
		for _, node := range c.config.Nodes.ListLiveNodes() {
			calls.Go(func() error {
				return retryWhileConnecting(func() error {
					_, err := expireEarlyMethod.Call(c.lifetime, c.config.Network.Peer(node), &empty{})
					return err
				})
			})
		}
		_ = calls.Wait() // A node that misses the call removes the files after idleRetention.
		wait.Sleep(c.lifetime, minOwnRetention)
	}
}

func (c *Cache) handleEarlyExpiry(context.Context, *empty) (*empty, error) {
	c.earlyExpiryEnd.Store(time.Now().Add(idleRetention).UnixMilli())
	return &empty{}, nil
}
