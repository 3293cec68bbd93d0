package layercache

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/cluster/health"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
)

const (
	// derivedIdleTimeout removes the results of deleted repositories, which a builder is not told of.
	derivedIdleTimeout = 3 * time.Minute
	// derivedLocationLifetime bounds how long a node hands out extents that their builder has lost.
	derivedLocationLifetime = time.Second
	maxBuilderCandidates    = 2
	// findDerivedTimeout is short because the caller can proceed without an answer.
	findDerivedTimeout = 50 * time.Millisecond
	// buildGracePeriod lets a request that is repeated, or that moves to an exclusive worker, find its build still running.
	buildGracePeriod = 3 * time.Second
	// builderGenerationSpan consecutive generations of a history have one builder, which then has close neighbors for each.
	builderGenerationSpan = 512
)

type (
	derivedKey     = [16]byte
	derivedCache   = otter.Cache[derivedKey, *actorapi.DeriveResponse]
	derivedFlights = wait.Flights[derivedKey, *actorapi.DeriveResponse]
)

// derivedCaches holds the results that this node built, and those it was told of. A load ends when no request waits for it.
type derivedCaches struct {
	built, located  *derivedCache
	builds, lookups *derivedFlights
}

// loadDerived returns the entry of key in cache, which load supplies if it is missing.
func loadDerived(
	ctx context.Context, cache *derivedCache, flights *derivedFlights, key derivedKey, load func(context.Context) (*actorapi.DeriveResponse, error),
) (*actorapi.DeriveResponse, error) {
	if cached, found := cache.GetIfPresent(key); found {
		return cached, nil
	}
	return flights.Run(ctx, key, func(ctx context.Context) (*actorapi.DeriveResponse, error) {
		if cached, found := cache.GetIfPresent(key); found { // Another load has just ended.
			return cached, nil
		}
		response, err := load(ctx)
		if err == nil {
			cache.Set(key, response)
		}
		return response, err
	})
}

func getIdleTimeout(entry otter.Entry[derivedKey, *actorapi.DeriveResponse]) time.Duration {
	if slices.ContainsFunc(entry.Value.Extents, chunkcache.IsLongLived) {
		return chunkcache.LongLivedRetention
	}
	return derivedIdleTimeout
}

func newDerivedCaches() derivedCaches {
	options := otter.Options[derivedKey, *actorapi.DeriveResponse]{
		MaximumWeight:    uint64(budget.DerivedCache.GetBytes()),
		ExpiryCalculator: otter.ExpiryAccessingFunc(getIdleTimeout),
		Weigher:          func(_ derivedKey, response *actorapi.DeriveResponse) uint32 { return uint32(256 + response.Msgsize()) },
	}
	expiring := options
	expiring.ExpiryCalculator = otter.ExpiryCreating[derivedKey, *actorapi.DeriveResponse](derivedLocationLifetime)
	return derivedCaches{
		built: otter.Must(&options), located: otter.Must(&expiring),
		builds: &derivedFlights{GracePeriod: buildGracePeriod}, lookups: new(derivedFlights),
	}
}

// derivedService has each derived pack built once in the cluster.
type derivedService struct {
	config Config
	caches derivedCaches
}

// locateDerived returns a result to a worker. All nodes ask the same rendezvous-hashed builder.
func (s *derivedService) locateDerived(ctx context.Context, request *actorapi.DeriveRequest) (*actorapi.DeriveResponse, error) {
	locate := func(ctx context.Context) (*actorapi.DeriveResponse, error) {
		build := func(ctx context.Context, node model.NodeID) (*actorapi.DeriveResponse, error) {
			return buildDerivedMethod.Call(ctx, s.config.Network.Peer(node), request)
		}
		read := health.HedgedRead[*actorapi.DeriveResponse]{Network: s.config.Network, Sources: s.chooseBuilders(request), Read: build, IsFinal: isDerivationRefused}
		if response, err := read.Run(ctx); err == nil || isDerivationRefused(err) || ctx.Err() != nil {
			return response, err
		}
		return s.buildDerived(ctx, request)
	}
	return loadDerived(ctx, s.caches.located, s.caches.lookups, request.Key, locate)
}

// chooseBuilders returns the nodes that build the result of request, in the order of preference.
func (s *derivedService) chooseBuilders(request *actorapi.DeriveRequest) (builders []model.NodeID) {
	nodes := slices.Clone(s.config.Directory.ListLiveNodes())
	builderKey := request.Key[:]
	if historyPosition := request.HistoryPosition; historyPosition != (actorapi.HistoryPosition{}) {
		builderKey = binary.BigEndian.AppendUint32(historyPosition.FirstPack[:], historyPosition.Generation/builderGenerationSpan)
	}
	for range min(len(nodes), maxBuilderCandidates) {
		node := model.ChooseNode(nodes, builderKey)
		nodes, builders = slices.DeleteFunc(nodes, func(other model.NodeID) bool { return other == node }), append(builders, node)
	}
	return builders
}

// findDerived implements actorapi.FindDerived. It asks only the preferred builder.
func (s *derivedService) findDerived(ctx context.Context, request *actorapi.DeriveRequest) (*actorapi.DeriveResponse, error) {
	builders := s.chooseBuilders(request)
	if len(builders) == 0 {
		return s.findBuilt(ctx, request)
	}
	ctx, cancel := context.WithTimeout(ctx, findDerivedTimeout)
	defer cancel()
	return findDerivedMethod.Call(ctx, s.config.Network.Peer(builders[0]), request)
}

// findBuilt returns the result that this node has built, or an empty response.
func (s *derivedService) findBuilt(_ context.Context, request *actorapi.DeriveRequest) (*actorapi.DeriveResponse, error) {
	cached, found := s.caches.built.GetIfPresent(request.Key)
	if found && s.holdsExtents(cached) {
		return cached, nil
	}
	return &actorapi.DeriveResponse{}, nil
}

func isDerivationRefused(err error) bool {
	code := status.GetCode(err)
	return code == status.Invalid || code == status.LimitExceeded
}

func (s *derivedService) buildDerived(ctx context.Context, request *actorapi.DeriveRequest) (*actorapi.DeriveResponse, error) {
	key := request.Key
	if cached, found := s.caches.built.GetIfPresent(key); found && !s.holdsExtents(cached) {
		s.caches.built.Invalidate(key)
	}
	return loadDerived(ctx, s.caches.built, s.caches.builds, key, func(ctx context.Context) (*actorapi.DeriveResponse, error) {
		derivedBuilds.Inc()
		completed := *request
		for _, neighbor := range findNeighbors(s.caches.built.Values(), request.HistoryPosition) {
			if neighbor != nil && s.holdsExtents(neighbor) {
				completed.Neighbors = append(completed.Neighbors, neighbor.Data)
			}
		}
		// The key stands in for a repository id, which only selects the worker.
		return worker.Call(ctx, s.config.Workers, key, actorapi.BuildDerived, &completed)
	})
}

// holdsExtents also delays the expiry of the extents.
func (s *derivedService) holdsExtents(built *actorapi.DeriveResponse) bool {
	return !slices.ContainsFunc(built.Extents, func(extent model.Extent) bool { return !s.config.Chunks.Holds(extent) })
}

// findNeighbors returns the results that are nearest before and after historyPosition. Either may be nil.
func findNeighbors(results iter.Seq[*actorapi.DeriveResponse], historyPosition actorapi.HistoryPosition) (nearest [2]*actorapi.DeriveResponse) {
	if historyPosition == (actorapi.HistoryPosition{}) {
		return nearest
	}
	for result := range results {
		switch generation := result.HistoryPosition.Generation; {
		case result.HistoryPosition.FirstPack != historyPosition.FirstPack:
		case generation <= historyPosition.Generation && (nearest[0] == nil || generation > nearest[0].HistoryPosition.Generation):
			nearest[0] = result
		case generation > historyPosition.Generation && (nearest[1] == nil || generation < nearest[1].HistoryPosition.Generation):
			nearest[1] = result
		}
	}
	return nearest
}
