package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"gitfleet/api"
)

// SearchObjects finds the live and restorable repositories of namespace that have one of the objects ids.
// It requests every page, and returns their lists joined.
func (c *Client) SearchObjects(ctx context.Context, namespace string, ids []string) (*api.ObjectSearchPage, error) {
	total := &api.ObjectSearchPage{Holders: []string{}, Unsearched: []string{}}
	query := url.Values{"limit": {strconv.Itoa(api.MaxPageSize)}}
	for {
		var page api.ObjectSearchPage
		call := &request{method: http.MethodPost, path: buildNamespacePath(namespace) + "/object-search", query: query}
		if err := c.sendWithKey(ctx, call, api.ObjectSearchRequest{IDs: ids}, &page); err != nil {
			return nil, err
		}
		total.Holders, total.Unsearched = append(total.Holders, page.Holders...), append(total.Unsearched, page.Unsearched...)
		total.HolderRepos, total.SetAside = append(total.HolderRepos, page.HolderRepos...), append(total.SetAside, page.SetAside...)
		if page.NextCursor == "" {
			return total, nil
		}
		query.Set("cursor", string(page.NextCursor))
	}
}
