package client

import (
	"context"
	"net/http"

	"gitfleet/api"
)

// CollectGarbage removes unreachable objects from the repository name. That can take minutes, so only ctx
// bounds the wait for the response, and not the ResponseHeaderTimeout of an *http.Transport.
func (c *Client) CollectGarbage(ctx context.Context, name string, input api.GarbageCollectionRequest) (*api.GarbageCollection, error) {
	waiting := *c
	if shared, isStandard := c.config.HTTPClient.Transport.(*http.Transport); isStandard {
		transport := shared.Clone()
		transport.ResponseHeaderTimeout = 0
		defer transport.CloseIdleConnections()
		waiting.config.HTTPClient = new(*c.config.HTTPClient)
		waiting.config.HTTPClient.Transport = transport
	}
	return mutateJSON[api.GarbageCollection](ctx, &waiting, http.MethodPost, buildRepositoryPath(name)+"/gc", input)
}
