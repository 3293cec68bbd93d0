package transport

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/model"
)

const fanOutConcurrency = 64

// CallEach runs the method on nodes concurrently and returns the successful responses in any order.
func (m Method[Request, Response]) CallEach(ctx context.Context, network *Network, nodes []model.NodeID, request *Request) []Response {
	var mutex sync.Mutex
	var responses []Response
	var calls errgroup.Group
	calls.SetLimit(fanOutConcurrency)
	for _, node := range nodes {
		calls.Go(func() error {
			if response, err := m.Call(ctx, network.Peer(node), request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses = append(responses, *response)
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	return responses
}
