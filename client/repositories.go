package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"

	"gitfleet/api"
)

// CreateRepository creates an empty repository and returns it with a token.
func (c *Client) CreateRepository(ctx context.Context, input api.CreateRequest) (*api.Repository, error) {
	return createJSON[api.Repository](ctx, c, "/v1/repos", input)
}

// ForkRepository forks parent and returns the fork with a token.
func (c *Client) ForkRepository(ctx context.Context, parent string, input api.ForkRequest) (*api.Repository, error) {
	return createJSON[api.Repository](ctx, c, buildRepositoryPath(parent)+"/forks", input)
}

// GetRepository returns the repository name.
func (c *Client) GetRepository(ctx context.Context, name string) (*api.Repository, error) {
	return getJSON[api.Repository](ctx, c, buildRepositoryPath(name), nil)
}

// UpdateRepository changes the settings of the repository name.
func (c *Client) UpdateRepository(ctx context.Context, name string, input api.UpdateRequest) (*api.Repository, error) {
	return mutateJSON[api.Repository](ctx, c, http.MethodPatch, buildRepositoryPath(name), input)
}

// DeleteRepository deletes the repository name. Its forks are not affected.
func (c *Client) DeleteRepository(ctx context.Context, name string) error {
	return c.sendMutation(ctx, http.MethodDelete, buildRepositoryPath(name), nil, nil)
}

// PurgeRepository deletes the repository name without a restore window. If it is already
// deleted, PurgeRepository ends its window.
func (c *Client) PurgeRepository(ctx context.Context, name string) error {
	return c.sendWithKey(ctx, &request{method: http.MethodDelete, path: buildRepositoryPath(name), query: buildQuery("purge", "true")}, nil, nil)
}

// DeleteUnwrittenRepository deletes without a restore window. It fails with CodeConflict for a fork or a repository that was written to.
func (c *Client) DeleteUnwrittenRepository(ctx context.Context, name string) error {
	return c.sendWithKey(ctx, &request{method: http.MethodDelete, path: buildRepositoryPath(name), query: buildQuery("if_unwritten", "true")}, nil, nil)
}

// RestoreRepository restores the repository that was last deleted or expired under name.
func (c *Client) RestoreRepository(ctx context.Context, name string, input api.RestoreRequest) (*api.Repository, error) {
	return mutateJSON[api.Repository](ctx, c, http.MethodPost, buildRepositoryPath(name)+"/restore", input)
}

// GetPlacement returns the nodes that store the repository name.
func (c *Client) GetPlacement(ctx context.Context, name string) (*api.Placement, error) {
	return getJSON[api.Placement](ctx, c, buildRepositoryPath(name)+"/placement", nil)
}

// ListRepositories yields the repositories of namespace in name order. An empty namespace
// means every repository that the token can list.
// With labels of the form KEY=VALUE, it yields only the repositories that have them all.
func (c *Client) ListRepositories(ctx context.Context, namespace string, labels ...string) iter.Seq2[api.Repository, error] {
	return iteratePages(ctx, c, "/v1/repos", buildListQuery(labels, "namespace", namespace),
		func(page *api.RepositoryList) ([]api.Repository, api.NullString) { return page.Repos, page.NextCursor })
}

func buildListQuery(labels []string, pairs ...string) url.Values {
	query := buildQuery(pairs...)
	query["label"] = labels
	return query
}

// IncompleteListError ends a listing that lacks the repositories of some shards.
type IncompleteListError struct {
	// UnavailableShards is in ascending order.
	UnavailableShards []uint32
}

func (e *IncompleteListError) Error() string {
	return fmt.Sprintf("the listing is incomplete: shards %v are unavailable", e.UnavailableShards)
}

// ListAvailableRepositories is ListRepositories, except that it continues without the shards that
// do not answer. If there were any, the last element is an *IncompleteListError.
func (c *Client) ListAvailableRepositories(ctx context.Context, namespace string, labels ...string) iter.Seq2[api.Repository, error] {
	return func(yield func(api.Repository, error) bool) {
		var unavailable []uint32
		splitPage := func(page *api.RepositoryList) ([]api.Repository, api.NullString) {
			unavailable = append(unavailable, page.UnavailableShards...)
			slices.Sort(unavailable)
			unavailable = slices.Compact(unavailable)
			return page.Repos, page.NextCursor
		}
		for repository, err := range iteratePages(ctx, c, "/v1/repos", buildListQuery(labels, "namespace", namespace, "allow_incomplete", "true"), splitPage) {
			if !yield(repository, err) || err != nil {
				return
			}
		}
		if len(unavailable) > 0 {
			yield(api.Repository{}, &IncompleteListError{UnavailableShards: unavailable})
		}
	}
}

// ListForks yields the direct forks of a repository that the token may list, in no particular order.
func (c *Client) ListForks(ctx context.Context, name string) iter.Seq2[api.Repository, error] {
	return iteratePages(ctx, c, buildRepositoryPath(name)+"/forks", buildQuery(),
		func(page *api.RepositoryList) ([]api.Repository, api.NullString) { return page.Repos, page.NextCursor })
}
