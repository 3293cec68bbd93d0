package client

import (
	"context"
	"net/http"

	"gitfleet/api"
)

// CollectGarbage removes unreachable objects from the repository name. That can take minutes, so the ResponseHeaderTimeout
// of an *http.Transport does not apply. The attempt fails instead if the server leaves GET /healthz unanswered for a minute.
func (c *Client) CollectGarbage(ctx context.Context, name string, input api.GarbageCollectionRequest) (*api.GarbageCollection, error) {
	waiting, closeConnections := c.withoutResponseTimeout()
	defer closeConnections()
	return mutateJSON[api.GarbageCollection](ctx, waiting, http.MethodPost, buildRepositoryPath(name)+"/gc", input)
}
