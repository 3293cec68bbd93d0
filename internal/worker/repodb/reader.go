package repodb

import (
	"cmp"
	"errors"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/diskio"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/pagemap"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// prefixBytes of a file are read with one system call. Most files are smaller.
const prefixBytes = 256 << 10

// buffers holds the prefix of a file and the records that were assembled from its pages.
type buffers struct{ prefix, records [prefixBytes]byte }

var bufferPool = sync.Pool{New: func() any { return new(buffers) }}

// reader reads the tables and the journal of one database file without SQLite. It is unaffected
// by later appends and by the replacement of the file.
type reader struct {
	checksumSeed
	source    descriptor
	fileSize  int64
	image     pagemap.Image
	pages     *sqlitefile.File
	hasChunks bool
	// hasEmptyTables is set only by VerifyContent.
	hasEmptyTables bool
	// tableVersion is the newest version in the tables. The encoded effects in journal follow it.
	tableVersion version
	journal      [][]byte
	// records is the unused space for copyRecord.
	records []byte
}

var errUnreadable = errors.New("the device cannot read the file")

// descriptor is an open file. An os.File would add system calls to each activation.
type descriptor int

func (d descriptor) ReadAt(buffer []byte, offset int64) (total int, err error) {
	defer diskio.BeginRead().End()
	for total < len(buffer) {
		switch count, err := unix.Pread(int(d), buffer[total:], offset+int64(total)); {
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, unix.EIO):
			return total, errUnreadable
		case err != nil:
			return total, os.NewSyscallError("pread", err)
		case count == 0:
			return total, io.EOF
		default:
			total += count
		}
	}
	return total, nil
}

func openForReading(path string) (int, error) {
	defer diskio.BeginRead().End()
	return unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
}

// withReader runs use on the database of repo. It fails with status.Corrupt if that has not
// reached requiredSeq. Slices of the file are valid until use returns.
func withReader(dataDirectory string, repo model.RepoID, requiredSeq uint64, use func(*reader) error) error {
	path := GetPath(dataDirectory, repo)
	opened, err := openForReading(path)
	if err != nil {
		return classifyError(repo, os.NewSyscallError("open", err))
	}
	defer func() { _ = unix.Close(opened) }()
	return classifyError(repo, readOpenFile(descriptor(opened), path, repo, requiredSeq, use))
}

// readOpenFile is withReader for an open file, without the classification of errors.
func readOpenFile(source descriptor, path string, repo model.RepoID, requiredSeq uint64, use func(*reader) error) error {
	pooled := bufferPool.Get().(*buffers)
	defer bufferPool.Put(pooled)
	r := &reader{checksumSeed: computeChecksumSeed(repo), source: source, records: pooled.records[:]}
	prefix, err := r.openImage(path, pooled.prefix[:])
	if err == nil {
		err = r.openPages(prefix)
	}
	if err == nil {
		err = r.readJournal(prefix, requiredSeq)
	}
	if err == nil {
		err = use(r)
	}
	return err
}

// openImage returns the start of the file, which it reads into buffer.
func (r *reader) openImage(path string, buffer []byte) (prefix []byte, err error) {
	count, err := r.source.ReadAt(buffer, 0)
	switch {
	case errors.Is(err, io.EOF):
		r.fileSize = int64(count)
	case err != nil:
		return nil, err
	default:
		if r.fileSize, err = unix.Seek(int(r.source), 0, io.SeekEnd); err != nil {
			return nil, os.NewSyscallError("lseek", err)
		}
	}
	prefix = buffer[:count]
	if version := sqlitefile.ReadUserVersion(prefix); version == 0 || version > SchemaVersion {
		return nil, cmp.Or(durable.CheckVersion(path, version, SchemaVersion), status.Errorf(status.Corrupt, "the header is invalid or has the schema version %d", version))
	}
	r.image, err = pagemap.Open(r.source, prefix, r.fileSize)
	return prefix, err
}

func (r *reader) openPages(prefix []byte) (err error) {
	if r.image.IsMapped() {
		prefix = make([]byte, sqlitefile.HeaderSize)
		if _, err := r.image.ReadAt(prefix, 0); err != nil {
			return err
		}
	}
	r.hasChunks = sqlitefile.ReadUserVersion(prefix) == chunksSchemaVersion
	r.pages, err = sqlitefile.Open(&r.image, r.image.GetSize(), prefix)
	return err
}

// readJournalBytes returns at least the journal. prefix is the start of the file.
func (r *reader) readJournalBytes(prefix []byte) ([]byte, error) {
	start, end := r.image.GetEnd(), min(r.fileSize, r.image.GetEnd()+maxJournalBytes)
	if end <= int64(len(prefix)) {
		return prefix[start:end], nil
	}
	encoded := make([]byte, end-start)
	count, err := r.source.ReadAt(encoded, start)
	if errors.Is(err, io.EOF) { // A failed checkpoint has removed its pages.
		err = nil
	}
	return encoded[:count], err
}

func (r *reader) readJournal(prefix []byte, requiredSeq uint64) error {
	err := r.pages.ReadLastRow(versionsRootPage, func(row *sqlitefile.Row) error {
		return r.decodeRecord(row.ReadBlob(seqRecordColumn), &r.tableVersion)
	})
	if err != nil {
		return err
	}
	encoded, err := r.readJournalBytes(prefix)
	if err != nil {
		return err
	}
	if r.journal = decodeJournal(r.checksumSeed, encoded, r.getTableSeq()); r.getLastSeq() < requiredSeq {
		return status.Errorf(status.Corrupt, "the stored seq %d is before the required seq %d", r.getLastSeq(), requiredSeq)
	}
	return nil
}

// copyRecord returns a copy that is valid for as long as the reader.
func (r *reader) copyRecord(record []byte) (copied []byte) {
	if len(record) <= len(r.records) {
		copied, r.records = r.records[:0], r.records[len(record):]
	}
	return append(copied, record...)
}

func (r *reader) getTableSeq() uint64 { return r.tableVersion.Summary.Seq }

func (r *reader) getLastSeq() uint64 { return r.getTableSeq() + uint64(len(r.journal)) }

// decodeJournalEffects returns the effects of the journal whose seq is at most untilSeq.
// Their packs are slices of the file.
func (r *reader) decodeJournalEffects(untilSeq uint64) ([]layer.Effect, error) {
	return layer.DecodeEffectsInPlace(r.journal[:min(max(untilSeq, r.getTableSeq()), r.getLastSeq())-r.getTableSeq()])
}
