package catalogdb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/threads"
)

// positionKey holds catalog.FormatVersion and the Raft position of the stored rows.
const positionKey = "\x00"

// Shard is the catalog.Store of one shard. Its keys are prefixed with the shard id.
type Shard struct {
	id        model.ShardID
	pebble    *pebble.DB
	shardList *shardList
	prefix    string
	// importPath is the file of an unfinished Import.
	importPath string
}

// GetShard returns the rows of shard.
func (db *DB) GetShard(shard model.ShardID) *Shard {
	importPath := filepath.Join(db.directory+importDirectorySuffix, fmt.Sprint(shard))
	return &Shard{id: shard, pebble: db.pebble, importPath: importPath, shardList: &db.shardList, prefix: string(binary.BigEndian.AppendUint32(nil, uint32(shard)))}
}

// Get implements catalog.Store.
func (s *Shard) Get(key string) []byte {
	value, closer, err := s.pebble.Get([]byte(s.prefix + key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	exitOnReadError(err)
	defer closer.Close()
	return bytes.Clone(value)
}

// Scan implements catalog.Store. It reads one consistent version of the rows.
func (s *Shard) Scan(prefix, start string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		rows, err := s.pebble.NewIter(&pebble.IterOptions{LowerBound: []byte(s.prefix + start), UpperBound: getPrefixEnd(s.prefix + prefix)})
		exitOnReadError(err)
		for valid := rows.First(); valid; valid = rows.Next() {
			value, err := rows.ValueAndErr()
			exitOnReadError(err)
			if !yield(string(rows.Key()[len(s.prefix):]), value) {
				break
			}
		}
		exitOnReadError(rows.Close())
	}
}

// getPrefixEnd returns the smallest key above all keys with prefix.
func getPrefixEnd(prefix string) []byte {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

func exitOnReadError(err error) {
	if err != nil {
		logger{}.Fatalf("read the catalog: %v", err)
	}
}

// GetPosition returns the position of the stored checkpoint, which is zero if there is none.
func (s *Shard) GetPosition() (multiraft.Position, error) {
	if value := s.Get(positionKey); value != nil {
		return decodePosition(value)
	}
	return multiraft.Position{}, nil
}

func decodePosition(value []byte) (position multiraft.Position, err error) {
	if value[0] != catalog.FormatVersion {
		return position, fmt.Errorf("the catalog has format version %d, but this release reads version %d", value[0], catalog.FormatVersion)
	}
	_, err = position.UnmarshalMsg(value[1:])
	return position, err
}

// longWriteRowCount rows take about a millisecond to encode and insert.
const longWriteRowCount = 256

// Write atomically and durably stores rows as the checkpoint at position. A nil value deletes its key.
func (s *Shard) Write(position multiraft.Position, rows iter.Seq2[string, []byte]) error {
	encoded, err := position.MarshalMsg([]byte{catalog.FormatVersion})
	batch := s.pebble.NewBatch()
	defer batch.Close()
	err = errors.Join(err, batch.Set([]byte(s.prefix+positionKey), encoded, nil), s.addLink(batch, position.Index))
	for key, value := range rows {
		if batch.Count() == longWriteRowCount {
			threads.BeginBlockingCall()
			defer threads.EndBlockingCall()
		}
		if value == nil {
			err = errors.Join(err, batch.Delete([]byte(s.prefix+key), nil))
		} else {
			err = errors.Join(err, batch.Set([]byte(s.prefix+key), value, nil))
		}
	}
	if err != nil {
		return err
	}
	defer s.shardList.setStored(s.id, true)
	return batch.Commit(pebble.Sync)
}

// Remove durably deletes every row of the shard.
func (s *Shard) Remove() error {
	defer s.shardList.setStored(s.id, false)
	return s.replaceRows(nil)
}

// maxPointDeletions rows are deleted one by one. Pebble sorts all range deletions of its memtable again after each new one.
const maxPointDeletions = 1024

type row struct {
	key   string
	value []byte
}

// replaceRows atomically and durably makes rows the only rows of the shard.
func (s *Shard) replaceRows(rows []row) (err error) {
	batch := s.pebble.NewBatch()
	defer batch.Close()
	for key := range s.Scan("", "") {
		if batch.Count() == maxPointDeletions {
			err = errors.Join(err, batch.DeleteRange([]byte(s.prefix+key), getPrefixEnd(s.prefix), nil))
			break
		}
		err = errors.Join(err, batch.Delete([]byte(s.prefix+key), nil))
	}
	for _, added := range rows {
		err = errors.Join(err, batch.Set([]byte(s.prefix+added.key), added.value, nil))
	}
	if err != nil {
		return err
	}
	return s.pebble.Apply(batch, pebble.Sync)
}

// RemoveImport removes the file of an Import that was not committed.
func (s *Shard) RemoveImport() error { return os.RemoveAll(s.importPath) }
