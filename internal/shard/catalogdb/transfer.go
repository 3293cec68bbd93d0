package catalogdb

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/cluster/multiraft"
)

// Export writes the stored checkpoint as MessagePack keys and values, ended by an empty key.
func (s *Shard) Export(w io.Writer) error {
	writer := msgp.NewWriterSize(w, 64<<10)
	for key, value := range s.Scan("", "") {
		if err := errors.Join(writer.WriteString(key), writer.WriteBytes(value)); err != nil {
			return err
		}
	}
	return errors.Join(writer.WriteString(""), writer.Flush())
}

// Import is another replica's checkpoint, held in memory until Commit.
type Import struct {
	shardList *shardList
	Position  multiraft.Position
	batch     *pebble.Batch
}

// ReadExport reads the output of Export and calls visit for each catalog row.
func (s *Shard) ReadExport(r io.Reader, visit func(key string, value []byte)) (*Import, error) {
	imported := &Import{shardList: s.shardList, batch: s.pebble.NewBatch()}
	reader := msgp.NewReader(r)
	var key string
	var value []byte
	err := imported.batch.DeleteRange([]byte(s.prefix), getPrefixEnd(s.prefix), nil)
	for err == nil {
		if key, err = reader.ReadString(); err != nil {
			break
		} else if key == "" {
			return imported, nil
		}
		if value, err = reader.ReadBytes(value); err != nil {
			break
		}
		if key == positionKey {
			imported.Position, err = decodePosition(value)
		} else if !strings.HasPrefix(key, linkPrefix) {
			visit(key, value)
		}
		err = errors.Join(err, imported.batch.Set([]byte(s.prefix+key), value, nil))
	}
	return nil, fmt.Errorf("read a catalog checkpoint: %w", err)
}

// Commit atomically and durably replaces the shard's rows.
func (i *Import) Commit() error {
	defer i.shardList.invalidate()
	return errors.Join(i.batch.Commit(pebble.Sync), i.batch.Close())
}
