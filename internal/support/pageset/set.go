// Package pageset records which pages of a memory region have been read.
package pageset

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// PageBytes is the unit in which reads are recorded.
const PageBytes = 4 << 10

// Set is a set of pages of one region. It is safe for concurrent use.
type Set struct {
	start uintptr
	words []atomic.Uint64
	// mutex serializes changes. Only the test for a page that is already present does without it.
	mutex       *sync.Mutex
	hasPages    bool
	onFirstPage func()
}

// New returns an empty set of the pages of region, which must not move. onFirstPage is called,
// with mutex held, whenever the set stops being empty.
func New(region []byte, mutex *sync.Mutex, onFirstPage func()) *Set {
	return &Set{start: getAddress(region), words: make([]atomic.Uint64, len(region)/PageBytes/64+1), mutex: mutex, onFirstPage: onFirstPage}
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// RecordRead adds the pages of part, a slice of the region, and returns part. A nil Set records nothing.
func (s *Set) RecordRead(part []byte) []byte {
	if s != nil {
		s.addPages(part)
	}
	return part
}

func (s *Set) addPages(part []byte) {
	offset := getAddress(part) - s.start
	for page := offset / PageBytes; page*PageBytes < offset+uintptr(len(part)); page++ {
		if word, bit := &s.words[page/64], uint64(1)<<(page%64); word.Load()&bit == 0 {
			s.mutex.Lock()
			word.Or(bit)
			if !s.hasPages {
				s.hasPages = true
				s.onFirstPage()
			}
			s.mutex.Unlock()
		}
	}
}

// Drain removes each page and then calls visit with its index, in ascending order. The caller holds the mutex.
func (s *Set) Drain(visit func(page int)) {
	s.hasPages = false
	for index := range s.words {
		if s.words[index].Load() == 0 {
			continue
		}
		for word := s.words[index].Swap(0); word != 0; word &= word - 1 {
			visit(index*64 + bits.TrailingZeros64(word))
		}
	}
}
