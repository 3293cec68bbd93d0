package layer

import (
	"slices"

	"gitfleet/internal/model"
)

// maxUnhashedRunBytes is the size up to which a run is cheaper to send than to cache.
const maxUnhashedRunBytes = 8 << 10

// ExportRuns returns the refs in the form of model.RefList.Runs. A large run has its Hash, and
// its Data only if needsData accepts that.
func (r Refs) ExportRuns(needsData func(model.RefRunHash) bool) []model.RefRun {
	runs := slices.Concat(r.inherited, r.own)
	exported := make([]model.RefRun, len(runs))
	for index, run := range runs {
		isSmall := len(run.data) <= maxUnhashedRunBytes
		if !isSmall {
			exported[index].Hash = run.getHash()
		}
		if isSmall || needsData(run.getHash()) {
			exported[index].Data = run.data
		}
	}
	return exported
}

// ImportRuns reverses ExportRuns, except for the totals. Every run must have its Data.
func ImportRuns(exported []model.RefRun) Refs {
	runs := make([]*run, len(exported))
	for index := range exported {
		runs[index] = openRun(exported[index].Data)
	}
	return Refs{inherited: runs}
}
