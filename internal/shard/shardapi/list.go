package shardapi

import (
	"math"
	"slices"
	"strings"

	"gitfleet/internal/model"
)

// ListRequest selects, in name order, up to Limit repositories whose name starts with Prefix and
// sorts after AfterName.
type ListRequest struct {
	Token             model.TokenID
	Prefix, AfterName string
	Limit             int
	// AllowsIncomplete makes an unavailable shard no error.
	AllowsIncomplete bool
}

// ListPage answers a ListRequest.
type ListPage struct {
	Repositories Repositories
	// UnavailableShards lists, in ascending order, the shards whose repositories may be missing.
	UnavailableShards []model.ShardID
}

// MergeParts answers c with one call for each group of its shards. runCalls returns the
// responses in the order of its argument. Names are spread evenly, so each group is asked for a
// little more than its share, and again only while it may hold further names of the page.
func (c *ListCall) MergeParts(groups [][]model.ShardID, runCalls func([]ListCall) ([]Repositories, error)) (Repositories, error) {
	calls := make([]ListCall, len(groups))
	for index, shards := range groups {
		share := float64(c.Limit*len(shards)) / float64(len(c.Shards))
		calls[index] = *c
		calls[index].Shards, calls[index].Limit = shards, min(int(share+3*math.Sqrt(share))+2, c.Limit)
	}
	var page Repositories
	for len(calls) > 0 {
		parts, err := runCalls(calls)
		if err != nil {
			return nil, err
		}
		page = append(page, slices.Concat(parts...)...)
		slices.SortFunc(page, func(a, b *model.Repository) int { return strings.Compare(a.Name, b.Name) })
		page = page[:min(len(page), c.Limit)]
		calls = c.listFollowUpCalls(calls, parts, page)
	}
	return page, nil
}

// listFollowUpCalls continues the calls whose part was full and ended before the end of a full page.
func (c *ListCall) listFollowUpCalls(calls []ListCall, parts []Repositories, page Repositories) (next []ListCall) {
	for index, call := range calls {
		if part := parts[index]; len(part) == call.Limit {
			if call.AfterName = part[len(part)-1].Name; len(page) < c.Limit || call.AfterName < page[len(page)-1].Name {
				next = append(next, call)
			}
		}
	}
	return next
}

// SplitShards returns a group for each shard of c.
func (c *ListCall) SplitShards() [][]model.ShardID { return slices.Collect(slices.Chunk(c.Shards, 1)) }
