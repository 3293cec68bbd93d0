package client

import (
	"context"
	"net/http"

	"gitfleet/api"
)

// CreateMerge brings a commit of this or another repository onto a branch. It fails with CodeMergeConflict if
// they cannot be combined, and with CodeConflict if the branch is not at input.ExpectedTip or cannot be fast-forwarded.
func (c *Client) CreateMerge(ctx context.Context, name string, input api.MergeRequest) (*api.Merge, error) {
	return createJSON[api.Merge](ctx, c, buildRepositoryPath(name)+"/merges", input)
}

// SetRef creates or moves ref, a full name. It fails with CodeConflict unless the ref is at input.ExpectedID.
func (c *Client) SetRef(ctx context.Context, name, ref string, input api.RefRequest) (*api.Ref, error) {
	return mutateJSON[api.Ref](ctx, c, http.MethodPut, buildRefPath(name, ref), input)
}

// DeleteRef deletes ref, a full name. It fails with CodeConflict unless the ref is at expectedID.
func (c *Client) DeleteRef(ctx context.Context, name, ref, expectedID string) error {
	return c.sendWithKey(ctx, &request{method: http.MethodDelete, path: buildRefPath(name, ref), query: buildQuery("expected_id", expectedID)}, nil, nil)
}

func buildRefPath(name, ref string) string {
	return buildRepositoryPath(name) + "/refs/" + escapeSegment(ref)
}
