package records

import (
	"slices"
	"sync"
	"sync/atomic"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
)

// maxCachedListCount bounds the pages whose bounds a node keeps.
const maxCachedListCount = 16

// listBounds has, for recent pages, the next name of each shard that the node leads. So a listing
// touches only the shards of its page, and those whose names have changed. See journal/design/listing-bounds.md.
type listBounds struct {
	// nameVersions has the counter of catalog.Catalog.CountNameChanges for each shard.
	nameVersions [model.MaxShardCount + 1]atomic.Uint32

	mutex sync.Mutex
	// pages ends with the most recently used.
	pages []*pageBounds
}

// pageBounds is immutable. shards parallels set.Leaders.
type pageBounds struct {
	set               *kernel.LeaderSet
	labels            model.Labels
	prefix, afterName string
	shards            []shardBound
}

// shardBound is the result of catalog.Catalog.FindListBound at nameVersion.
type shardBound struct {
	bound       string
	shard       model.ShardID
	nameVersion uint32
}

// findSources returns the shards of set that may have a result for call. It always includes the first, which checks the token.
func (b *listBounds) findSources(set *kernel.LeaderSet, call *shardapi.ListCall) (listSources, error) {
	page := &pageBounds{set: set, labels: call.Labels, prefix: call.Prefix, afterName: call.AfterName, shards: make([]shardBound, len(set.Leaders))}
	if !call.IncludesRestorable {
		if err := b.computeBounds(page); err != nil {
			return nil, err
		}
	}
	sources := make(listSources, 0, len(page.shards))
	for index, shard := range page.shards {
		if index == 0 || call.IncludesRestorable {
			sources = append(sources, listSource{leaderIndex: index})
		} else if shard.bound != "" {
			sources = append(sources, listSource{leaderIndex: index, bound: shard.bound})
		}
	}
	return sources, nil
}

func (b *listBounds) computeBounds(page *pageBounds) error {
	earlier := b.findEarlierPage(page)
	if earlier != nil {
		copy(page.shards, earlier.shards)
	}
	for index := range page.shards {
		shard := &page.shards[index]
		if earlier != nil && shard.nameVersion == b.nameVersions[shard.shard].Load() && (shard.bound == "" || shard.bound > page.afterName) {
			continue
		}
		l := &page.set.Leaders[index]
		if err := l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
			version := &b.nameVersions[l.ShardID]
			c.CountNameChanges(version)
			*shard = shardBound{bound: c.FindListBound(page.labels, page.prefix, page.afterName), shard: l.ShardID, nameVersion: version.Load()}
			return nil
		}); err != nil {
			return err
		}
	}
	b.addPage(page)
	return nil
}

func (p *pageBounds) isSameListing(other *pageBounds) bool {
	return p.set == other.set && p.prefix == other.prefix && slices.Equal(p.labels, other.labels)
}

// findEarlierPage returns the page of the same listing that starts closest before page, or nil.
func (b *listBounds) findEarlierPage(page *pageBounds) (closest *pageBounds) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, other := range b.pages {
		if other.isSameListing(page) && other.afterName <= page.afterName && (closest == nil || other.afterName > closest.afterName) {
			closest = other
		}
	}
	return closest
}

func (b *listBounds) addPage(page *pageBounds) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pages = slices.DeleteFunc(b.pages, func(other *pageBounds) bool { return other.isSameListing(page) && other.afterName == page.afterName })
	if len(b.pages) == maxCachedListCount {
		b.pages = slices.Delete(b.pages, 0, 1)
	}
	b.pages = append(b.pages, page)
}

// listSource is a shard that has no result before bound.
type listSource struct {
	leaderIndex int
	bound       string
}

// listSources is a heap.Interface, ordered by bound.
type listSources []listSource

func (s listSources) Len() int           { return len(s) }
func (s listSources) Less(i, j int) bool { return s[i].bound < s[j].bound }
func (s listSources) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }
func (s *listSources) Push(source any)   { *s = append(*s, source.(listSource)) }

func (s *listSources) Pop() any {
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}
