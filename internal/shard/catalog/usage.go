package catalog

import (
	"strings"

	"gitfleet/internal/model"
)

// NamespaceScan finds the records of a namespace that hold data, in steps of bounded cost. A record
// that changes its phase during the scan may be missed or repeated.
type NamespaceScan struct {
	prefix string
	// tables lists the tables that remain. start is the next key suffix in the first.
	tables []string
	start  string
}

// NewNamespaceScan returns a scan at its start.
func NewNamespaceScan(namespace string) *NamespaceScan {
	// A deleted ancestor has no name, so it is found among the repositories that have pins.
	return &NamespaceScan{prefix: namespace + "/", tables: []string{nameTable, restorableTable, pinnedSeqTable}}
}

// IsComplete reports whether ReadPage has returned every record.
func (s *NamespaceScan) IsComplete() bool { return len(s.tables) == 0 }

// ReadPage reads up to limit further records, and returns those of the namespace.
func (s *NamespaceScan) ReadPage(c *Catalog, limit int) (page []*model.Repository) {
	if s.tables[0] == pinnedSeqTable {
		return s.readDeletedAncestors(c, limit)
	}
	for suffix, id := range scanRows[model.RepoID](&c.overlay, s.tables[0]+s.prefix, s.start) {
		if len(page) == limit {
			s.start = suffix
			return page
		}
		page = append(page, c.GetRepository(*id))
	}
	s.tables, s.start = s.tables[1:], ""
	return page
}

func (s *NamespaceScan) readDeletedAncestors(c *Catalog, limit int) (page []*model.Repository) {
	for range limit {
		suffix, row := findFirstRow[numberRow](&c.overlay, pinnedSeqTable, s.start)
		if row == nil {
			s.tables = nil
			break
		}
		id := parseRepoID(suffix)
		s.start = string(id[:]) + "\xff"
		if repository := c.GetRepository(id); (repository.Phase == model.Deleted || repository.Phase == model.Importing) && strings.HasPrefix(repository.Name, s.prefix) {
			page = append(page, repository)
		}
	}
	return page
}

// SumExtentBytes returns the size of a repository's files, with those that only its forks still read.
func (c *Catalog) SumExtentBytes(id model.RepoID) (total int64) {
	for _, row := range scanRows[extentRow](&c.overlay, makeRepoKey(extentTable, id), "") {
		total += row.Extent.Size
	}
	return total
}
