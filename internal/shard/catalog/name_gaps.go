package catalog

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"gitfleet/internal/model"
)

// maxNameGaps bounds the queries whose next name a shard keeps in memory.
const maxNameGaps = 8

// afterAllNames sorts after every repository name.
const afterAllNames = "\xff"

// nameGaps caches ranges of nameTable and labelTable that have no row, so that a listing reads only the shards
// which contribute to its page. A range describes the applied state, so it outlasts checkpoints. Its end is a
// row or the end of its index. The mutex is for queries, which may run together.
type nameGaps struct {
	mutex       sync.Mutex
	ranges      []keyRange
	changeCount *atomic.Uint32
}

// CountNameChanges makes Apply increment changeCount whenever a result of FindListBound may change.
func (c *Catalog) CountNameChanges(changeCount *atomic.Uint32) {
	c.nameGaps.mutex.Lock()
	defer c.nameGaps.mutex.Unlock()
	c.nameGaps.changeCount = changeCount
}

// invalidateKey follows the insertion or removal of key.
func (g *nameGaps) invalidateKey(key string, isInserted bool) {
	if table := key[:1]; table != nameTable && table != labelTable {
		return
	}
	if g.changeCount != nil {
		g.changeCount.Add(1)
	}
	g.ranges = slices.DeleteFunc(g.ranges, func(gap keyRange) bool { return !isInserted && gap.end == key })
	for index, gap := range g.ranges {
		if isInserted && gap.start <= key && key < gap.end {
			g.ranges[index].end = key
		}
	}
}

// findNextName returns the first name from start in the index with the key prefix index, or afterAllNames.
func findNextName[T any, P rowPointer[T]](o *overlay, index, start string) string {
	o.nameGaps.mutex.Lock()
	defer o.nameGaps.mutex.Unlock()
	gaps := o.nameGaps.ranges
	for _, gap := range gaps {
		if first, isOfIndex := strings.CutPrefix(gap.start, index); isOfIndex && first <= start && start <= gap.end[len(index):] {
			return gap.end[len(index):]
		}
	}
	name, row := findFirstRow[T, P](o, index, start)
	if row == nil {
		name = afterAllNames
	}
	if len(gaps) == maxNameGaps {
		gaps = slices.Delete(gaps, 0, 1)
	}
	o.nameGaps.ranges = append(gaps, keyRange{index + start, index + name})
	return name
}

// FindListBound returns a name that no result of ListByLabels precedes. It returns "" only if there is no result.
func (c *Catalog) FindListBound(labels model.Labels, prefix, afterName string) (bound string) {
	start := prefix
	if afterName >= prefix {
		start = afterName
	}
	if len(labels) == 0 {
		bound = findNextName[model.RepoID](&c.overlay, nameTable, start)
	}
	for _, label := range labels {
		bound = max(bound, findNextName[numberRow](&c.overlay, makeLabelPrefix(label), start))
	}
	if bound == afterAllNames || !strings.HasPrefix(bound, prefix) {
		return ""
	}
	return bound
}
