package catalog

import (
	"slices"
	"strings"

	"gitfleet/internal/model"
)

// ListWithRestorable returns one record for each of the first limit names of live or restorable
// repositories that start with prefix and sort after afterName, in name order.
func (c *Catalog) ListWithRestorable(prefix, afterName string, limit int) (records []*model.Repository) {
	// The keys of a name continue with a zero byte, so they sort before those of every longer name.
	for start := max(prefix, afterName+"\x01"); len(records) < limit; {
		key, id := findFirstRow[model.RepoID](&c.overlay, restorableTable, start)
		if id == nil || !strings.HasPrefix(key, prefix) {
			break
		}
		record := c.GetRepository(*id)
		records, start = append(records, record), record.Name+"\x01"
	}
	restorableCount := len(records)
	for record := range c.ListByName(prefix, afterName) {
		if records = append(records, record); len(records)-restorableCount >= limit {
			break
		}
	}
	slices.SortFunc(records, func(a, b *model.Repository) int { return strings.Compare(a.Name, b.Name) })
	records = slices.CompactFunc(records, func(a, b *model.Repository) bool { return a.Name == b.Name })
	return records[:min(len(records), limit)]
}

// ListNamed returns the live repository with name, if there is one, and every restorable one that had it.
func (c *Catalog) ListNamed(name string) (records []*model.Repository) {
	if record := c.FindRepository(name); record != nil && record.Phase == model.Live {
		records = append(records, record)
	}
	if last := c.FindRestorable(name); last != nil {
		records = append(records, c.ListRestorableUpTo(last)...)
	}
	return records
}
