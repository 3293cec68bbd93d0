package catalog

import (
	"iter"
	"slices"
	"strings"
)

// MemoryStore is a Store in a map. A scan visits every key.
type MemoryStore map[string][]byte

// Get implements Store.
func (s MemoryStore) Get(key string) []byte { return s[key] }

// Scan implements Store.
func (s MemoryStore) Scan(prefix, start string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var keys []string
		for key := range s {
			if key >= start && strings.HasPrefix(key, prefix) {
				keys = append(keys, key)
			}
		}
		slices.Sort(keys)
		for _, key := range keys {
			if !yield(key, s[key]) {
				return
			}
		}
	}
}

// Write stores rows. A nil value deletes its key.
func (s MemoryStore) Write(rows iter.Seq2[string, []byte]) {
	for key, value := range rows {
		if value == nil {
			delete(s, key)
		} else {
			s[key] = value
		}
	}
}
