package repodb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// The chunks table holds the bytes of row blobs. It is added, with chunksSchemaVersion, when a
// database stores its first one. ordinal and added_seq are those of the pack's row in packs.
const (
	chunksSchema        = `CREATE TABLE chunks(id INTEGER PRIMARY KEY, ordinal, added_seq, record);`
	chunksSchemaVersion = 2
	chunksRootPage      = packsRootPage + 1
	chunkRecordColumn   = 3

	chunkBytes = 64 << 10
	// chunksPageSize replaces pageSize, because SQLite writes each page with a system call.
	chunksPageSize = 16 << 10
)

// getChunkID returns the id of the row that holds the byte of blob at offset.
func getChunkID(blob *model.Blob, offset int64) int64 {
	seq, position := blob.GetRowKey()
	return int64(seq)<<24 | int64(position)<<16 | offset/chunkBytes
}

// getChunkSeed makes a record valid only as that part of that blob.
func (s checksumSeed) getChunkSeed(blob *model.Blob, offset int64) checksumSeed {
	return checksumSeed(crc32.Update(uint32(s), checksumTable, binary.BigEndian.AppendUint64(blob.ID[:], uint64(offset))))
}

// addChunksTable runs outside a transaction, which VACUUM requires.
func (db *database) addChunksTable() error {
	_, err := db.connection.Exec(fmt.Sprintf("%s PRAGMA user_version = %d; PRAGMA page_size = %d; VACUUM;", chunksSchema, chunksSchemaVersion, chunksPageSize), nil)
	return err
}

// writeChunks stores the bytes of pack, whose row has addedSeq.
func (db *database) writeChunks(pack *layer.Pack, addedSeq int64, readRows RowsReader) error {
	content, err := readRows(*pack.DataBlob)
	if err != nil {
		return err
	}
	record := make([]byte, 0, chunkBytes+crc32.Size)
	for offset := int64(0); offset < pack.GetSize() && err == nil; offset += chunkBytes {
		chunk := content[offset:min(offset+chunkBytes, pack.GetSize())]
		record = db.getChunkSeed(pack.DataBlob, offset).appendChecksum(append(record[:0], chunk...), len(chunk))
		_, err = db.executeStatement(`INSERT INTO chunks VALUES (?, ?, ?, ?)`, getChunkID(pack.DataBlob, offset), pack.Ordinal, addedSeq, record)
	}
	return err
}

// pruneChunks follows a deletion from packs.
func (db *database) pruneChunks() (err error) {
	if db.hasChunks {
		_, err = db.executeStatement(`DELETE FROM chunks WHERE (ordinal, added_seq) NOT IN (SELECT ordinal, added_seq FROM packs)`)
	}
	return err
}

var errChunkMissing = status.Errorf(status.Corrupt, "a chunk row is missing")

// ReadChunks returns the bytes [start, end) of a row blob whose effect a checkpoint has stored.
// start is a multiple of 64 KiB. A blob that no retained version has gives status.Unavailable.
func ReadChunks(dataDirectory string, blob model.Blob, start, end int64) (data []byte, err error) {
	seq, _ := blob.GetRowKey()
	err = withReader(dataDirectory, blob.Repo, seq, func(r *reader) error {
		data = make([]byte, 0, end-start)
		err := r.scanChunks(&blob, start, end, func(chunk []byte) { data = append(data, chunk...) })
		if !errors.Is(err, errChunkMissing) {
			return err
		}
		packs, listErr := r.listRowPacks()
		if listErr == nil && !slices.ContainsFunc(packs, func(stored model.Blob) bool { return stored == blob }) {
			return status.Errorf(status.Unavailable, "no retained version has blob %s of seq %d", blob.ID, seq)
		}
		return err
	})
	return data, err
}

// scanChunks calls visit with the verified parts of the bytes [offset, end) of blob.
func (r *reader) scanChunks(blob *model.Blob, offset, end int64, visit func([]byte)) (err error) {
	if r.hasChunks && offset < end {
		err = r.pages.ScanTableFrom(chunksRootPage, getChunkID(blob, offset), func(row *sqlitefile.Row) error {
			chunk, isIntact := r.getChunkSeed(blob, offset).stripChecksum(row.ReadBlob(chunkRecordColumn))
			if row.ID != getChunkID(blob, offset) || !isIntact {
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
		return fmt.Errorf("blob %s at offset %d: %w", blob.ID, offset, errChunkMissing)
	}
	return err
}

// listRowPacks returns the row blobs of all retained versions.
func (r *reader) listRowPacks() (blobs []model.Blob, err error) {
	err = r.pages.ScanTable(packsRootPage, func(row *sqlitefile.Row) error {
		var pack layer.Pack
		err := r.decodeRecord(row.ReadBlob(recordColumn), &pack)
		if err == nil && pack.IsRows() {
			blobs = append(blobs, *pack.DataBlob)
		}
		return err
	})
	return blobs, err
}

func (r *reader) verifyChunks() error {
	if !r.hasChunks {
		return nil
	}
	blobs, err := r.listRowPacks()
	for index := 0; index < len(blobs) && err == nil; index++ {
		err = r.scanChunks(&blobs[index], 0, blobs[index].Size, func([]byte) {})
	}
	return err
}
