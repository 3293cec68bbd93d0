package catalogdb

import (
	"encoding/binary"
	"slices"
	"sync"

	"gitfleet/internal/model"
)

// shardList caches the result of scanShards, which decompresses a block for each shard and level.
// Every write updates it after its commit.
type shardList struct {
	mutex   sync.Mutex
	shards  []model.ShardID
	isValid bool
}

func (l *shardList) invalidate() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isValid = false
}

// setStored records whether shard has rows.
func (l *shardList) setStored(shard model.ShardID, isStored bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index, isFound := slices.BinarySearch(l.shards, shard); isStored && !isFound {
		l.shards = slices.Insert(l.shards, index, shard)
	} else if isFound && !isStored {
		l.shards = slices.Delete(l.shards, index, index+1)
	}
}

// ListShards returns the shards that have rows, in ascending order.
func (db *DB) ListShards() []model.ShardID {
	list := &db.shardList
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if !list.isValid {
		list.shards, list.isValid = db.scanShards(), true
	}
	return slices.Clone(list.shards)
}

func (db *DB) scanShards() (shards []model.ShardID) {
	rows, err := db.pebble.NewIter(nil)
	exitOnReadError(err)
	for valid := rows.First(); valid; {
		id := model.ShardID(binary.BigEndian.Uint32(rows.Key()))
		shards = append(shards, id)
		valid = rows.SeekGE(getPrefixEnd(db.GetShard(id).prefix))
	}
	exitOnReadError(rows.Close())
	return shards
}
