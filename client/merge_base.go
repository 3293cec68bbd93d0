package client

import (
	"context"

	"gitfleet/api"
)

// FindMergeBase returns the id of a best common ancestor of two revisions, or "" if they have none. An empty base is
// the fork point.
func (c *Client) FindMergeBase(ctx context.Context, name, base, head string) (string, error) {
	page, err := getJSON[api.Comparison](ctx, c, buildRepositoryPath(name)+"/compare", buildQuery("base", base, "head", head, "limit", "1"))
	if err != nil {
		return "", err
	}
	return string(page.MergeBase), nil
}

// GetForkPoint returns the id of the commit at which the default diff of the revision head starts. It fails with
// CodeInvalid if the repository has no fork point.
func (c *Client) GetForkPoint(ctx context.Context, name, head string) (string, error) {
	page, err := getJSON[api.Comparison](ctx, c, buildRepositoryPath(name)+"/compare", buildQuery("head", head, "limit", "1"))
	if err != nil {
		return "", err
	}
	return page.Base, nil
}
