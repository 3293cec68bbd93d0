package client

import (
	"context"
	"iter"
	"maps"
	"net/url"
	"strconv"

	"gitfleet/api"
)

// iteratePages yields the items of every page. An error is the last element.
// The first page has the default size, because many callers stop early.
func iteratePages[Page, Item any](
	ctx context.Context, c *Client, path string, query url.Values, splitPage func(*Page) ([]Item, api.NullString),
) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		query := maps.Clone(query)
		for {
			page, err := getJSON[Page](ctx, c, path, query)
			if err != nil {
				yield(*new(Item), err)
				return
			}
			items, cursor := splitPage(page)
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if cursor == "" {
				return
			}
			query.Set("cursor", string(cursor))
			query.Set("limit", strconv.Itoa(api.MaxPageSize))
		}
	}
}

// Collect returns the items of a list, or its error.
func Collect[Item any](list iter.Seq2[Item, error]) ([]Item, error) {
	items := []Item{}
	for item, err := range list {
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}
