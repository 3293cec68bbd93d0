// Package cowmap is a copy-on-write map for a small set of keys that every request reads. Unlike
// sync.Map, a lookup allocates nothing and makes no call through an interface.
package cowmap

import (
	"maps"
	"sync"
	"sync/atomic"
)

// Map only grows. It is safe for concurrent use, and the zero value is empty.
type Map[K comparable, V any] struct {
	entries atomic.Pointer[map[K]*V]
	// mutex orders the replacements of entries.
	mutex sync.Mutex
}

// GetEntries returns the current entries, which the caller must not modify.
func (m *Map[K, V]) GetEntries() map[K]*V {
	if entries := m.entries.Load(); entries != nil {
		return *entries
	}
	return nil
}

// GetOrCreate returns the value of key. If there is none, it copies the map to add the result of create.
func (m *Map[K, V]) GetOrCreate(key K, create func() *V) *V {
	if value := m.GetEntries()[key]; value != nil {
		return value
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.GetEntries()[key] == nil {
		updated := map[K]*V{key: create()}
		maps.Copy(updated, m.GetEntries())
		m.entries.Store(&updated)
	}
	return m.GetEntries()[key]
}
