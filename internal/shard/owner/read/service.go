// Package read answers advertisements, fetches and REST reads, from its caches where it can and otherwise from actors.
package read

import (
	"sync"

	"context"

	"golang.org/x/sync/singleflight"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/racequeue"
	"gitfleet/internal/shard/shardapi"
)

// Service is the feature on one node.
type Service struct {
	kernel.Feature[Leader]
	// StampAdvertisement completes the advertisement for a push. It is push.Service.StampAdvertisement.
	StampAdvertisement func(ctx context.Context, l kernel.Leader, id model.RepoID, call *shardapi.AdvertiseCall, response *shardapi.AdvertiseResponse) error
	RecentPushes       *recentPushCache
	Races              racequeue.Table
	refs               *refCache
	// cachedShards has each model.ShardID that may have an entry in refs.
	cachedShards sync.Map
	tipProposals singleflight.Group
}

// Leader is a kernel.Leader with the state of this feature.
type Leader struct {
	kernel.Leader
	service *Service
}

// NewService adds the feature to node.
func NewService(node *kernel.Node) *Service {
	s := &Service{refs: newRefCache(), RecentPushes: newRecentPushCache()}
	s.Feature = kernel.AddFeature(node, func(shard *kernel.Shard) func(kernel.Leader) Leader {
		shard.AddObserver(&observer{id: shard.ShardID, refs: s.refs, cachedShards: &s.cachedShards, recentPushes: s.RecentPushes})
		return func(l kernel.Leader) Leader { return Leader{l, s} }
	})
	return s
}

// RegisterMethods serves the calls of the feature.
func (s *Service) RegisterMethods() {
	kernel.Handle(s.Feature, shardapi.GetPlacement, Leader.getPlacement)
	kernel.Handle(s.Feature, shardapi.WaitForTurn, Leader.waitForTurn)
	kernel.HandleInline(s.Feature, shardapi.Advertise, Leader.serveAdvertisement)
	kernel.HandleInline(s.Feature, shardapi.Fetch, Leader.serveFetch)
	s.Config.Network.HandleHTTP("POST "+shardapi.ContentPath, transport.StreamHandler(s.serveContent))
}

// CacheRefs records the refs of the repository id at its committed version seq.
func (s *Service) CacheRefs(id model.RepoID, seq uint64, refs *model.RefList) {
	s.refs.Set(id, cachedRefs{seq: seq, list: refs})
	if _, found := s.cachedShards.Load(id.Shard()); !found {
		s.cachedShards.Store(id.Shard(), nil)
	}
}

// observer invalidates the cached state of the repositories of shard id.
type observer struct {
	kernel.BaseObserver
	id           model.ShardID
	refs         *refCache
	cachedShards *sync.Map
	recentPushes *recentPushCache
}

func (o *observer) OnRelease(id model.RepoID) {
	o.refs.Invalidate(id)
	o.recentPushes.remove(id)
}

func (o *observer) OnReset() {
	if _, found := o.cachedShards.LoadAndDelete(o.id); !found {
		return // A repair resets thousands of shards that this node has never led.
	}
	for id := range o.refs.Keys() {
		if id.Shard() == o.id {
			o.refs.Invalidate(id)
		}
	}
}
