package odb

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
)

// cacheEntryOverhead approximates the heap bytes of the list node and the map slot.
const cacheEntryOverhead = 160

// cacheKey names a copy rather than an object id, so that unrelated repositories never
// share content.
type cacheKey struct {
	pack     pack.Key
	position uint32
}

// Cache holds what the stores of one process share: recently used objects and the
// directory for temporary files. It is safe for concurrent use.
type Cache struct {
	maxBytes       int64
	spillDirectory string

	mutex      sync.Mutex
	usedBytes  int64
	extraBytes int64
	objects    *simplelru.LRU[cacheKey, []byte]
}

// NewCache returns a cache of at most maxBytes. An empty spillDirectory means os.TempDir.
func NewCache(maxBytes int64, spillDirectory string) *Cache {
	objects, _ := simplelru.NewLRU[cacheKey, []byte](math.MaxInt, nil) // Fails only for a size below 1.
	return &Cache{maxBytes: maxBytes, spillDirectory: spillDirectory, objects: objects}
}

// NewSpace returns a budget for one operation that spills beyond maxMemoryBytes.
func (c *Cache) NewSpace(maxMemoryBytes int64) *spill.Space {
	return &spill.Space{Directory: c.spillDirectory, MaxMemoryBytes: maxMemoryBytes, MaxDiskBytes: pack.MaxSpillBytes}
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
	if c.objects.Contains(key) {
		return
	}
	c.objects.Add(key, content)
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

func (c *Cache) evictExcess() {
	for c.usedBytes > c.maxBytes+c.extraBytes {
		_, evicted, _ := c.objects.RemoveOldest()
		c.usedBytes -= int64(cap(evicted)) + cacheEntryOverhead
	}
}

func (c *Cache) removeObject(packKey pack.Key, position uint32) (content []byte, found bool) {
	key := cacheKey{packKey, position}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if content, found = c.objects.Peek(key); found {
		c.objects.Remove(key)
		c.usedBytes -= int64(cap(content)) + cacheEntryOverhead
	}
	return content, found
}

// MoveObjects makes the cached objects of the replaced packs those of merged, their
// replacement. Otherwise each compaction would empty the cache of a busy repository.
func (c *Cache) MoveObjects(replaced []*Pack, merged *pack.Index) {
	sources := make(map[pack.Key]*pack.Index, len(replaced))
	for _, source := range replaced {
		sources[source.Index.GetKey()] = source.Index
	}
	c.mutex.Lock()
	keys := c.objects.Keys()
	c.mutex.Unlock()
	for _, key := range keys {
		source := sources[key.pack]
		if source == nil {
			continue
		}
		content, wasCached := c.removeObject(key.pack, key.position)
		if position, found := merged.FindHash(source.GetHash(key.position)); found && wasCached {
			c.Add(merged.GetKey(), position, content)
		}
	}
}

// Get returns what Add has stored. The caller must not modify it.
func (c *Cache) Get(packKey pack.Key, position uint32) ([]byte, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.objects.Get(cacheKey{packKey, position})
}
