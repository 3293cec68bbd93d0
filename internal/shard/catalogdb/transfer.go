package catalogdb

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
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

// Import is another replica's checkpoint, held in a table file until Commit. The shard's next Import replaces the file.
type Import struct {
	shard    *Shard
	Position multiraft.Position
}

// ReadExport reads the output of Export and calls visit for each catalog row.
func (s *Shard) ReadExport(r io.Reader, visit func(key string, value []byte)) (*Import, error) {
	if err := os.MkdirAll(filepath.Dir(s.importPath), 0o700); err != nil {
		return nil, err
	}
	file, err := vfs.Default.Create(s.importPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: s.pebble.TableFormat()})
	imported := &Import{shard: s}
	if err := errors.Join(imported.copyRows(table, msgp.NewReader(r), visit), table.Close()); err != nil {
		return nil, fmt.Errorf("read a catalog checkpoint: %w", errors.Join(err, os.Remove(s.importPath)))
	}
	return imported, nil
}

func (i *Import) copyRows(table *sstable.Writer, reader *msgp.Reader, visit func(key string, value []byte)) error {
	var key string
	var value []byte
	// The deletion does not apply to the rows of its own table.
	err := table.DeleteRange([]byte(i.shard.prefix), getPrefixEnd(i.shard.prefix))
	for err == nil {
		if key, err = reader.ReadString(); err != nil || key == "" {
			break
		}
		if value, err = reader.ReadBytes(value); err != nil {
			break
		}
		if key == positionKey {
			i.Position, err = decodePosition(value)
		} else if !strings.HasPrefix(key, linkPrefix) {
			visit(key, value)
		}
		err = errors.Join(err, table.Set([]byte(i.shard.prefix+key), value))
	}
	return err
}

// Commit atomically and durably replaces the shard's rows.
func (i *Import) Commit() error {
	defer i.shard.shardList.setStored(i.shard.id, true)
	return i.shard.pebble.Ingest(context.Background(), []string{i.shard.importPath})
}
