package router

import (
	"maps"
	"slices"
	"sync"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/singleflight"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/budget"
)

// getRefRunCache returns the large ref runs that this node has received. They are immutable and
// named by their content, so all routers of a process share them.
var getRefRunCache = sync.OnceValue(func() *otter.Cache[model.RefRunHash, string] {
	return otter.Must(&otter.Options[model.RefRunHash, string]{
		MaximumWeight: uint64(budget.RefRunCache.GetBytes()),
		Weigher:       func(_ model.RefRunHash, data string) uint32 { return uint32(len(data)) },
	})
})

// refRunLoads lets the concurrent advertisements of a repository share the transfer of a new run.
var refRunLoads singleflight.Group

// advertiseWithRuns returns a response of send in which every ref run has its Data. The first
// response only names the large runs. If one is not cached, a second response replaces it.
func advertiseWithRuns(call shardapi.AdvertiseCall, send func(shardapi.AdvertiseCall) (*shardapi.AdvertiseResponse, error)) (*shardapi.AdvertiseResponse, error) {
	response, err := send(call)
	if err != nil || !response.Advertisement.Refs.Omitted {
		return response, err
	}
	known, missing := findCachedRuns(response)
	resend := func() {
		call.NeedsRunData, call.KnownRuns = true, slices.Collect(maps.Keys(known))
		if response, err = send(call); err == nil {
			fillRuns(response, known)
		}
	}
	if missing != nil {
		_, _, _ = refRunLoads.Do(call.Target.Name+string(missing[:]), func() (any, error) { resend(); return nil, nil })
		if call.NeedsRunData {
			return response, err
		}
		known, missing = findCachedRuns(response)
	}
	if missing != nil {
		resend()
	} else {
		fillRuns(response, known)
	}
	return response, err
}

// findCachedRuns looks up the runs that response only names. missing is one that is not cached, or nil.
func findCachedRuns(response *shardapi.AdvertiseResponse) (known map[model.RefRunHash]string, missing *model.RefRunHash) {
	known = map[model.RefRunHash]string{}
	for _, run := range response.Advertisement.Refs.Runs {
		if run.Data != "" {
			continue
		}
		if data, isCached := getRefRunCache().GetIfPresent(run.Hash); isCached {
			known[run.Hash] = data
		} else {
			missing = new(run.Hash)
		}
	}
	return known, missing
}

// fillRuns gives the runs of response their Data from known, and caches the large ones that have theirs.
func fillRuns(response *shardapi.AdvertiseResponse, known map[model.RefRunHash]string) {
	runs := slices.Clone(response.Advertisement.Refs.Runs) // An owner in this process has cached the original.
	for index, run := range runs {
		if run.Data == "" {
			runs[index].Data = known[run.Hash]
		} else if run.Hash != (model.RefRunHash{}) {
			runs[index].Data, _ = getRefRunCache().SetIfAbsent(run.Hash, run.Data)
		}
	}
	response.Advertisement.Refs.Runs = runs
}
