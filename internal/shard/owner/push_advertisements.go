package owner

import (
	"hash/maphash"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"gitfleet/internal/model"
)

// maxUnusedAdvertisements are remembered for each token of a repository.
const maxUnusedAdvertisements = 8

type advertisementKey struct {
	termRepository
	token model.TokenID
}

// advertisementRecord holds the repository's sequence numbers at a token's push advertisements. 0 means none.
type advertisementRecord struct {
	newestSeq uint64
	// unusedSeqs lists those that no push has followed, newest first. A push does not name its
	// advertisement, so it removes the newest, which never leaves a later one than it should.
	unusedSeqs [maxUnusedAdvertisements]uint64
	// lastPushHash identifies the updates of the last push, which used lastPushSeq.
	lastPushHash, lastPushSeq uint64
}

// advertisementCache is safe for concurrent use.
type advertisementCache struct {
	mutex   sync.Mutex
	records *simplelru.LRU[advertisementKey, *advertisementRecord]
}

func newAdvertisementCache(maxBytes int64) *advertisementCache {
	const entryBytes = 240
	records, _ := simplelru.NewLRU[advertisementKey, *advertisementRecord](int(maxBytes/entryBytes)+1, nil) // Fails only for a size below 1.
	return &advertisementCache{records: records}
}

func (c *advertisementCache) addAdvertisement(key advertisementKey, seq uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record, found := c.records.Get(key)
	if !found {
		record = new(advertisementRecord)
		c.records.Add(key, record)
	}
	copy(record.unusedSeqs[1:], record.unusedSeqs[:])
	record.newestSeq, record.unusedSeqs[0] = seq, seq
}

// takeAdvertisement removes the newest unused advertisement of key for a push of updates. If the
// last push had the same updates, its advertisement still counts as unused.
func (c *advertisementCache) takeAdvertisement(key advertisementKey, updates []model.RefUpdate) (newestSeq, newestUnusedSeq uint64) {
	var pushHash uint64
	for _, update := range updates {
		pushHash += maphash.Comparable(updateSeed, update)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record, found := c.records.Peek(key)
	if !found {
		return 0, 0
	}
	newestUnusedSeq = record.unusedSeqs[0]
	if record.lastPushHash == pushHash {
		newestUnusedSeq = max(newestUnusedSeq, record.lastPushSeq)
	}
	record.lastPushHash, record.lastPushSeq = pushHash, newestUnusedSeq
	copy(record.unusedSeqs[:], record.unusedSeqs[1:])
	record.unusedSeqs[maxUnusedAdvertisements-1] = 0
	return record.newestSeq, newestUnusedSeq
}
