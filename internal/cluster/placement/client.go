package placement

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

const (
	// clientConcurrency bounds the running calls, each of which may hold an encoded map.
	clientConcurrency = 128
	// omissionDelay is how long a Client waits for nodes that it may omit, after the others have answered.
	omissionDelay = 10 * time.Second
	// maxListedFailures bounds the nodes that an error names.
	maxListedFailures = 10
)

// Client calls a set of nodes from outside the cluster. It is not safe for concurrent use.
type Client struct {
	// MaxOmittedCount nodes may fail to answer. The client then continues without them.
	MaxOmittedCount int
	// Omitted has the last error of each such node.
	Omitted []error

	network   *transport.Network
	addresses []string
}

// NewClient returns a client of the nodes with the given peer addresses.
func NewClient(secret []byte, addresses []string) (*Client, error) {
	network, err := transport.NewNetwork(transport.Config{
		Self: model.NewNodeID(rand.Text()), Secret: secret, ListenAddress: "127.0.0.1:0",
		Resolve: func(model.NodeID) (string, bool) { return "", false },
	})
	return &Client{network: network, addresses: addresses}, err
}

// Close closes the client's connections.
func (c *Client) Close() { c.network.Close() }

func (c *Client) newBackoff() wait.Backoff {
	return wait.Backoff{Initial: minActiveInterval, Max: max(3*minActiveInterval, getActiveInterval(len(c.addresses)))}
}

// callAll calls an idempotent method on every node, and repeats unanswered calls. It removes the
// nodes that it omits from c.addresses, and returns the responses in the order of those that remain.
func callAll[Q, R any](ctx context.Context, c *Client, method transport.Method[Q, R], request *Q) ([]*R, error) {
	retrying, stopRetries := context.WithCancel(ctx)
	defer stopRetries()
	calls, retrying := errgroup.WithContext(retrying)
	responses, failures := make([]*R, len(c.addresses)), make([]error, len(c.addresses))
	requiredCount := len(c.addresses) - (c.MaxOmittedCount - len(c.Omitted))
	var answerCount atomic.Int64
	slots := make(chan struct{}, clientConcurrency)
	for index, address := range c.addresses {
		calls.Go(func() error {
			err := c.retryWhile(retrying, isUnanswered, func() (err error) {
				slots <- struct{}{}
				defer func() { <-slots }()
				responses[index], err = method.Call(retrying, c.network.Seed(address), request)
				return err
			})
			switch {
			case isUnanswered(err):
				failures[index] = fmt.Errorf("reach the node at %s: %w", address, err)
			case err != nil:
				return fmt.Errorf("initialize the node at %s: %w", address, err)
			case answerCount.Add(1) == int64(requiredCount):
				time.AfterFunc(getOmissionDelay(ctx), stopRetries)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(responses, func(response *R) bool { return response == nil }), c.omitNodes(failures)
}

// getOmissionDelay leaves most of the time until the deadline of ctx to the later steps.
func getOmissionDelay(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(omissionDelay, time.Until(deadline)/3)
	}
	return omissionDelay
}

// omitNodes removes the addresses whose element of failures is not nil, unless they are too many.
func (c *Client) omitNodes(failures []error) error {
	var remaining []string
	omitted := slices.Clone(c.Omitted)
	for index, failure := range failures {
		if failure == nil {
			remaining = append(remaining, c.addresses[index])
		} else {
			omitted = append(omitted, failure)
		}
	}
	if len(omitted) > c.MaxOmittedCount {
		return fmt.Errorf("%d of %d nodes did not answer, and at most %d may be absent: %w",
			len(omitted), len(omitted)+len(remaining), c.MaxOmittedCount, joinFailures(omitted))
	}
	c.addresses, c.Omitted = remaining, omitted
	return nil
}

func joinFailures(failures []error) error {
	return errors.Join(failures[:min(len(failures), maxListedFailures)]...)
}

// retryWhile repeats operation while isTransient accepts its result. When ctx ends, it returns the
// last error that was not caused by that.
func (c *Client) retryWhile(ctx context.Context, isTransient func(error) bool, operation func() error) (lastErr error) {
	backoff := c.newBackoff()
	for {
		err := operation()
		if !isTransient(err) {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !backoff.Wait(ctx) {
			return lastErr
		}
	}
}
