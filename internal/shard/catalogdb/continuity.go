package catalogdb

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble takes a damaged end of its manifest for a torn write, and opens without the tables that
// were recorded there, but with all later writes. To detect such a gap, each checkpoint of a shard
// replaces the link key of the previous one with its own, and the first also writes the link of
// index 0. An intact shard therefore has exactly that link and the link of its position.
const linkPrefix = positionKey + "l"

func makeLinkKey(index uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(linkPrefix), index))
}

// addLink makes batch the successor of the stored checkpoint.
func (s *Shard) addLink(batch *pebble.Batch, index uint64) error {
	previous, err := s.GetPosition()
	if previousKey := []byte(s.prefix + makeLinkKey(previous.Index)); previous.Index == 0 {
		err = errors.Join(err, batch.Set(previousKey, nil, nil))
	} else {
		err = errors.Join(err, batch.Delete(previousKey, nil))
	}
	return errors.Join(err, batch.Set([]byte(s.prefix+makeLinkKey(index)), nil, nil))
}

// checkContinuity returns a corruption error if a shard lacks the rows of an earlier checkpoint.
func (db *DB) checkContinuity() error {
	for _, id := range db.ListShards() {
		if _, err := db.GetShard(id).GetPosition(); err != nil {
			return fmt.Errorf("shard %d in %s: %w", id, db.directory, err) // Another format version is not damage.
		}
		var links []string
		for key := range db.GetShard(id).Scan(linkPrefix, linkPrefix) {
			links = append(links, key)
		}
		if len(links) == 0 || len(links) > 2 || links[0] != makeLinkKey(0) {
			return fmt.Errorf("shard %d has lost a checkpoint, its links are %x: %w", id, links, pebble.ErrCorruption)
		}
	}
	return nil
}
