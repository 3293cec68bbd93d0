package workload

import (
	"math/rand/v2"
	"slices"
	"sync"
)

// list is a slice that is safe for concurrent use.
type list[T any] struct {
	mutex sync.Mutex
	items []T
}

func (l *list[T]) addItem(item T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = append(l.items, item)
}

func (l *list[T]) removeItems(matches func(T) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = slices.DeleteFunc(l.items, matches)
}

func (l *list[T]) copyItems() []T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.items)
}

// pickRecent returns one of the last count items, or the zero value if the list is empty.
func (l *list[T]) pickRecent(random *rand.Rand, count int) (item T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.items) > 0 {
		item = l.items[len(l.items)-1-random.IntN(min(count, len(l.items)))]
	}
	return item
}
