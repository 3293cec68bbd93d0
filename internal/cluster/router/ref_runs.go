package router

import (
	"maps"
	"slices"
	"sync"

	"github.com/maypok86/otter/v2"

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

// advertiseWithRuns returns a response of send in which every ref run has its Data. The first
// response only names the large runs. If one is not cached, a second response replaces it.
func advertiseWithRuns(call shardapi.AdvertiseCall, send func(shardapi.AdvertiseCall) (*shardapi.AdvertiseResponse, error)) (*shardapi.AdvertiseResponse, error) {
	call.AcceptsRuns = true
	response, err := send(call)
	if err != nil || !response.Advertisement.Refs.Omitted {
		return response, err
	}
	known, lacksRun := map[model.RefRunHash]string{}, false
	for _, run := range response.Advertisement.Refs.Runs {
		if run.Data != "" {
			continue
		}
		data, isCached := getRefRunCache().GetIfPresent(run.Hash)
		if isCached {
			known[run.Hash] = data
		} else {
			lacksRun = true
		}
	}
	if lacksRun {
		call.NeedsRunData, call.KnownRuns = true, slices.Collect(maps.Keys(known))
		if response, err = send(call); err != nil {
			return nil, err
		}
	}
	runs := slices.Clone(response.Advertisement.Refs.Runs) // An owner in this process has cached the original.
	for index, run := range runs {
		if run.Data == "" {
			runs[index].Data = known[run.Hash]
		} else if run.Hash != (model.RefRunHash{}) {
			runs[index].Data, _ = getRefRunCache().SetIfAbsent(run.Hash, run.Data)
		}
	}
	response.Advertisement.Refs.Runs = runs
	return response, nil
}
