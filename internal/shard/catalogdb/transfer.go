package catalogdb

import (
	"bytes"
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

// maxBatchImportBytes of rows stay in memory. Each ingested table costs two syncs, one at a time for the whole node.
const maxBatchImportBytes = 256 << 10

// importWritebackBytes keeps the table of a large catalog from reaching the disk at once, before a sync of the log.
const importWritebackBytes = 1 << 20

// Import is another replica's checkpoint, held until Commit. A large one is in a table file, which the shard's next Import replaces.
type Import struct {
	shard    *Shard
	Position multiraft.Position
	// rows has the rows, of byteCount bytes, while table is nil.
	rows      []row
	byteCount int
	table     *sstable.Writer
}

// ReadExport reads the output of Export and calls visit for each catalog row.
func (s *Shard) ReadExport(r io.Reader, visit func(key string, value []byte)) (*Import, error) {
	imported := &Import{shard: s}
	err := imported.copyRows(msgp.NewReader(r), visit)
	if imported.table != nil {
		err = errors.Join(err, imported.table.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("read a catalog checkpoint: %w", errors.Join(err, s.RemoveImport()))
	}
	return imported, nil
}

func (i *Import) copyRows(reader *msgp.Reader, visit func(key string, value []byte)) (err error) {
	var key string
	var value []byte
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
		err = errors.Join(err, i.addRow(key, value))
	}
	return err
}

func (i *Import) addRow(key string, value []byte) error {
	if i.table != nil {
		return i.table.Set([]byte(i.shard.prefix+key), value)
	}
	i.rows = append(i.rows, row{key, bytes.Clone(value)})
	if i.byteCount += len(key) + len(value); i.byteCount <= maxBatchImportBytes {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(i.shard.importPath), 0o700); err != nil {
		return err
	}
	file, err := vfs.Default.Create(i.shard.importPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: importWritebackBytes})
	i.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: i.shard.pebble.TableFormat()})
	// The deletion does not apply to the rows of its own table.
	err = i.table.DeleteRange([]byte(i.shard.prefix), getPrefixEnd(i.shard.prefix))
	for _, buffered := range i.rows {
		err = errors.Join(err, i.addRow(buffered.key, buffered.value))
	}
	i.rows = nil
	return err
}

// Commit atomically and durably replaces the shard's rows.
func (i *Import) Commit() error {
	defer i.shard.shardList.invalidate()
	if i.table == nil {
		return i.shard.replaceRows(i.rows)
	}
	return i.shard.pebble.Ingest(context.Background(), []string{i.shard.importPath})
}
