package catalog

import "iter"

// WithReadHook returns a view of c that calls beforeRead before each read of the Store. It serves only
// queries, until c changes.
func (c *Catalog) WithReadHook(beforeRead func()) *Catalog {
	view := &hookedCatalog{catalog: *c, store: c.store, beforeRead: beforeRead}
	view.catalog.store = view
	return &view.catalog
}

// hookedCatalog is a view and its Store in one allocation.
type hookedCatalog struct {
	catalog    Catalog
	store      Store
	beforeRead func()
}

func (h *hookedCatalog) Get(key string) []byte {
	h.beforeRead()
	return h.store.Get(key)
}

func (h *hookedCatalog) Scan(prefix, start string) iter.Seq2[string, []byte] {
	h.beforeRead()
	return h.store.Scan(prefix, start)
}
