package odb

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"gitfleet/internal/git/pack"
)

// cacheEntryOverhead approximates the heap bytes of an object's slot and its map entry.
const cacheEntryOverhead = 160

// cacheKey names a copy rather than an object id, so that unrelated repositories never
// share content.
type cacheKey struct {
	pack     pack.Key
	position uint32
}

// getDigest is uniform because pack keys are random. Of two keys with one digest, only one is cached.
func (k cacheKey) getDigest() uint64 {
	return binary.LittleEndian.Uint64(k.pack[:]) + uint64(k.position)<<32
}

// cacheSlot is free if its passCount is 0.
type cacheSlot struct {
	content []byte
	key     cacheKey
	// passCount is the number of passes of the CLOCK algorithm until the object is evicted.
	passCount uint8
}

const addedPassCount, usedPassCount = 2, 3

// Cache holds what the stores of one process share: recently used objects and the
// directory for temporary files. It is safe for concurrent use.
type Cache struct {
	maxBytes       int64
	spillDirectory string
	// ReserveSpillBytes is the spill.Space.ReserveBytes of the stores. It is set before the first use.
	ReserveSpillBytes func(size, heldBytes int64) error

	// pushedBytes counts the trees and blobs of all small pushes, cached or not.
	pushedBytes atomic.Int64

	mutex      sync.Mutex
	usedBytes  int64
	extraBytes int64
	// slotIndexes maps the digest of each key to its slot.
	slotIndexes map[uint64]uint32
	slots       []cacheSlot
	freeSlots   []uint32
	// hand is the last slot that eviction has examined.
	hand uint32
}

// NewCache returns a cache of at most maxBytes. An empty spillDirectory means os.TempDir.
func NewCache(maxBytes int64, spillDirectory string) *Cache {
	return &Cache{maxBytes: maxBytes, spillDirectory: spillDirectory, slotIndexes: make(map[uint64]uint32)}
}

// CanHold reports whether Add keeps an object of the given size.
func (c *Cache) CanHold(size int64) bool { return size < c.maxBytes/8 }

// Add stores the content of the object at a position of the pack with the given key.
// The caller must not modify content afterwards.
func (c *Cache) Add(packKey pack.Key, position uint32, content []byte) {
	if !c.CanHold(int64(len(content))) {
		return
	}
	key := cacheKey{packKey, position}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, exists := c.slotIndexes[key.getDigest()]; exists {
		return
	}
	index := c.allocateSlot()
	c.slots[index], c.slotIndexes[key.getDigest()] = cacheSlot{content, key, addedPassCount}, index
	c.usedBytes += int64(cap(content)) + cacheEntryOverhead
	c.evictExcess()
}

// SetExtraBytes lets the cache exceed maxBytes by memory that its owner does not need now.
func (c *Cache) SetExtraBytes(size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.extraBytes = size
	c.evictExcess()
}

func (c *Cache) getCapacity() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxBytes + c.extraBytes
}

func (c *Cache) evictExcess() {
	for c.usedBytes > c.maxBytes+c.extraBytes {
		c.hand = (c.hand + 1) % uint32(len(c.slots))
		if slot := &c.slots[c.hand]; slot.passCount > 1 {
			slot.passCount--
		} else if slot.passCount == 1 {
			c.releaseSlot(c.hand)
		}
	}
}

func (c *Cache) allocateSlot() (index uint32) {
	if last := len(c.freeSlots) - 1; last >= 0 {
		index, c.freeSlots = c.freeSlots[last], c.freeSlots[:last]
		return index
	}
	c.slots = append(c.slots, cacheSlot{})
	return uint32(len(c.slots) - 1)
}

func (c *Cache) releaseSlot(index uint32) (content []byte) {
	slot := c.slots[index]
	delete(c.slotIndexes, slot.key.getDigest())
	c.slots[index], c.freeSlots = cacheSlot{}, append(c.freeSlots, index)
	c.usedBytes -= int64(cap(slot.content)) + cacheEntryOverhead
	return slot.content
}

func (c *Cache) findSlot(key cacheKey) (index uint32, found bool) {
	index, found = c.slotIndexes[key.getDigest()]
	return index, found && c.slots[index].key == key
}

func (c *Cache) listKeys(packs map[pack.Key]*pack.Index) (keys []cacheKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.slots {
		if slot := &c.slots[index]; slot.passCount > 0 && packs[slot.key.pack] != nil {
			keys = append(keys, slot.key)
		}
	}
	return keys
}

func (c *Cache) removeObject(packKey pack.Key, position uint32) (content []byte, found bool) {
	key := cacheKey{packKey, position}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, found := c.findSlot(key); found {
		return c.releaseSlot(index), true
	}
	return nil, false
}

// MoveObjects makes the cached objects of the replaced packs those of merged, their
// replacement. Otherwise each compaction would empty the cache of a busy repository.
func (c *Cache) MoveObjects(replaced []*Pack, merged *pack.Index) {
	sources := make(map[pack.Key]*pack.Index, len(replaced))
	for _, source := range replaced {
		sources[source.Index.GetKey()] = source.Index
	}
	for _, key := range c.listKeys(sources) {
		content, wasCached := c.removeObject(key.pack, key.position)
		if position, found := merged.FindHash(sources[key.pack].GetHash(key.position)); found && wasCached {
			c.Add(merged.GetKey(), position, content)
		}
	}
}

// Get returns what Add has stored. The caller must not modify it.
func (c *Cache) Get(packKey pack.Key, position uint32) ([]byte, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, found := c.findSlot(cacheKey{packKey, position})
	if !found {
		return nil, false
	}
	c.slots[index].passCount = usedPassCount
	return c.slots[index].content, true
}
