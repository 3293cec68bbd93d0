package client

import (
	"context"
	"net/http"

	"gitfleet/api"
)

// SetLabel sets one label of the repository name. Concurrent changes of other keys are kept.
func (c *Client) SetLabel(ctx context.Context, name, key, value string) (*api.Repository, error) {
	return mutateJSON[api.Repository](ctx, c, http.MethodPut, buildRepositoryPath(name)+"/labels/"+escapeSegment(key), api.LabelRequest{Value: &value})
}

// DeleteLabel removes one label of the repository name. It also succeeds if the label is absent.
func (c *Client) DeleteLabel(ctx context.Context, name, key string) error {
	return c.sendMutation(ctx, http.MethodDelete, buildRepositoryPath(name)+"/labels/"+escapeSegment(key), nil, nil)
}
