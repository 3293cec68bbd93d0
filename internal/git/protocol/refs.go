package protocol

import (
	"iter"
	"slices"
	"strings"

	"gitfleet/internal/model"
)

// Refs is an immutable set of refs.
type Refs interface {
	Find(name string) (model.Ref, bool)
	// Iterate returns the refs whose name starts with prefix, in byte order.
	Iterate(prefix string) iter.Seq[model.Ref]
	// IterateFrom returns the refs whose name is at least start, in byte order.
	IterateFrom(start string) iter.Seq[model.Ref]
}

// SortedRefs is a list of refs in byte order of their names.
type SortedRefs []model.Ref

// Find implements Refs.
func (r SortedRefs) Find(name string) (model.Ref, bool) {
	index, found := SearchRefs(r, name)
	if !found {
		return model.Ref{}, false
	}
	return r[index], true
}

// IterateFrom implements Refs.
func (r SortedRefs) IterateFrom(start string) iter.Seq[model.Ref] {
	index, _ := SearchRefs(r, start)
	return slices.Values(r[index:])
}

// Iterate implements Refs.
func (r SortedRefs) Iterate(prefix string) iter.Seq[model.Ref] {
	return func(yield func(model.Ref) bool) {
		index, _ := SearchRefs(r, prefix)
		for index < len(r) && strings.HasPrefix(r[index].Name, prefix) && yield(r[index]) {
			index++
		}
	}
}
