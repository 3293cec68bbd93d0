package client

import (
	"context"
	"net/http"

	"gitfleet/api"
)

// PrewarmClones returns when depth-1 clones of forks of the repository name at commits are cheap.
// It can take minutes, and waits like CollectGarbage.
func (c *Client) PrewarmClones(ctx context.Context, name string, commits []string) error {
	waiting, closeConnections := c.withoutResponseTimeout()
	defer closeConnections()
	return waiting.sendMutation(ctx, http.MethodPost, buildRepositoryPath(name)+"/prewarm", api.PrewarmRequest{Commits: commits}, nil)
}
