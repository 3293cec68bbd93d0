package repodb

import (
	"database/sql/driver"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/pagemap"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// The chunks table holds the bytes of row extents. It is added, with chunksSchemaVersion, when a
// database stores its first one. ordinal and added_seq are those of the pack's row in packs, and only earlier releases read them.
const (
	chunksSchema        = `CREATE TABLE chunks(id INTEGER PRIMARY KEY, ordinal, added_seq, record);`
	chunksSchemaVersion = 2
	chunksRootPage      = packsRootPage + 1
	chunkRecordColumn   = 3

	chunkBytes = 64 << 10
	// chunksPageSize replaces pageSize, because SQLite writes each page with a system call.
	chunksPageSize = 16 << 10
)

// getChunkID returns the id of the row that holds the byte of extent at offset.
func getChunkID(extent *model.Extent, offset int64) int64 {
	seq, position := extent.GetRowKey()
	return int64(seq)<<24 | int64(position)<<16 | offset/chunkBytes
}

// getChunkSeed makes a record valid only as that part of that extent.
func (s checksumSeed) getChunkSeed(extent *model.Extent, offset int64) checksumSeed {
	return checksumSeed(crc32.Update(uint32(s), checksumTable, binary.BigEndian.AppendUint64(extent.ID[:], uint64(offset))))
}

// copyWithChunksPageSize writes the database of source to the empty file target. A plain VACUUM would
// pass all of it through a temporary file, whose dirty pages have no bound.
func copyWithChunksPageSize(source pagemap.Content, target *pagemap.File, repo model.RepoID) error {
	return pagemap.Mount(target, func(targetName, _ string) error {
		return withMountedDatabase(source, copyParameters, repo, false, func(db *database) error {
			_, err := db.connection.Exec(fmt.Sprintf("PRAGMA page_size = %d; VACUUM INTO '%s';", chunksPageSize, targetName), nil)
			return err
		})
	})
}

// addChunksTable follows copyWithChunksPageSize.
func (db *database) addChunksTable() error {
	_, err := db.connection.Exec(fmt.Sprintf("%s PRAGMA user_version = %d;", chunksSchema, chunksSchemaVersion), nil)
	return err
}

// writeChunks stores the bytes of pack, whose row has addedSeq.
func (db *database) writeChunks(pack *layer.Pack, addedSeq int64, readRows RowsReader) error {
	content, err := readRows(*pack.DataExtent)
	if err != nil {
		return err
	}
	record := make([]byte, 0, chunkBytes+crc32.Size)
	for offset := int64(0); offset < pack.GetSize() && err == nil; offset += chunkBytes {
		chunk := content[offset:min(offset+chunkBytes, pack.GetSize())]
		record = db.getChunkSeed(pack.DataExtent, offset).appendChecksum(append(record[:0], chunk...), len(chunk))
		_, err = db.executeStatement(`INSERT INTO chunks VALUES (?, ?, ?, ?)`, getChunkID(pack.DataExtent, offset), pack.Ordinal, addedSeq, record)
	}
	return err
}

// pruneChunks follows a deletion from packs. It selects rows by id, because no checksum covers ordinal and added_seq.
func (db *database) pruneChunks() error {
	if !db.hasChunks {
		return nil
	}
	keptKeys, err := db.listChunkKeys()
	if err == nil {
		_, err = db.executeStatement(`DELETE FROM chunks WHERE id >> 16 NOT IN (SELECT value FROM json_each(?))`, "["+strings.Join(keptKeys, ",")+"]")
	}
	return err
}

// listChunkKeys returns, for each row extent in packs, the decimal chunk id without its offset bits.
func (db *database) listChunkKeys() (keys []string, err error) {
	rows, err := db.connection.Query(`SELECT record FROM packs`, nil)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	row := make([]driver.Value, 1)
	for err = rows.Next(row); err == nil; err = rows.Next(row) {
		var pack layer.Pack
		record, _ := row[0].([]byte) // Another type fails the checksum.
		if err := db.decodeRecord(record, &pack); err != nil {
			return nil, err
		}
		if pack.IsRows() {
			keys = append(keys, strconv.FormatInt(getChunkID(pack.DataExtent, 0)>>16, 10))
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return keys, nil
}

var errChunkMissing = status.Errorf(status.Corrupt, "a chunk row is missing")

// ReadChunks returns the bytes [start, end) of a row extent whose effect a checkpoint has stored.
// start is a multiple of 64 KiB. An extent that no retained version has gives status.Unavailable.
func ReadChunks(dataDirectory string, extent model.Extent, start, end int64) (data []byte, err error) {
	seq, _ := extent.GetRowKey()
	err = withReader(dataDirectory, extent.Repo, seq, func(r *reader) error {
		data = make([]byte, 0, end-start)
		err := r.scanChunks(&extent, start, end, func(chunk []byte) { data = append(data, chunk...) })
		if !errors.Is(err, errChunkMissing) {
			return err
		}
		packs, listErr := r.listRowPacks()
		if listErr == nil && !slices.ContainsFunc(packs, func(stored model.Extent) bool { return stored == extent }) {
			return status.Errorf(status.Unavailable, "no retained version has extent %s of seq %d", extent.ID, seq)
		}
		return err
	})
	return data, err
}

// scanChunks calls visit with the verified parts of the bytes [offset, end) of extent.
func (r *reader) scanChunks(extent *model.Extent, offset, end int64, visit func([]byte)) (err error) {
	if r.hasChunks && offset < end {
		err = r.pages.ScanTableFrom(chunksRootPage, getChunkID(extent, offset), func(row *sqlitefile.Row) error {
			chunk, isIntact := r.getChunkSeed(extent, offset).stripChecksum(row.ReadBlob(chunkRecordColumn))
			if row.ID != getChunkID(extent, offset) || !isIntact {
				return sqlitefile.ErrStop
			}
			visit(chunk[:min(int64(len(chunk)), end-offset)])
			if offset += chunkBytes; offset >= end {
				return sqlitefile.ErrStop
			}
			return nil
		})
	}
	if err == nil && offset < end {
		return fmt.Errorf("extent %s at offset %d: %w", extent.ID, offset, errChunkMissing)
	}
	return err
}

// listRowPacks returns the row extents of all retained versions.
func (r *reader) listRowPacks() (extents []model.Extent, err error) {
	err = r.pages.ScanTable(packsRootPage, func(row *sqlitefile.Row) error {
		var pack layer.Pack
		err := r.decodeRecord(row.ReadBlob(recordColumn), &pack)
		if err == nil && pack.IsRows() {
			extents = append(extents, *pack.DataExtent)
		}
		return err
	})
	return extents, err
}

func (r *reader) verifyChunks() error {
	if !r.hasChunks {
		return nil
	}
	extents, err := r.listRowPacks()
	for index := 0; index < len(extents) && err == nil; index++ {
		err = r.scanChunks(&extents[index], 0, extents[index].Size, func([]byte) {})
	}
	return err
}
