package repodb

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/diskio"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb/pagemap"
)

// readLastTrailer returns the trailer at the end of file, if the journal ends there.
func readLastTrailer(file *os.File, header []byte, repo model.RepoID) (last trailer, isValid bool) {
	var encoded [trailerSize]byte
	size, err := file.Seek(0, unix.SEEK_END)
	if err == nil {
		_, err = file.ReadAt(encoded[:], size-trailerSize)
	}
	if err != nil {
		return trailer{}, false
	}
	last, isValid = decodeTrailer(computeChecksumSeed(repo), encoded[:])
	journalOffset, err := pagemap.FindEnd(file, header)
	return last, isValid && err == nil && journalOffset+int64(last.journalSize) == size
}

// tryLockFile excludes other appends until file is closed. The node serializes the writes to a
// database, but a worker that it has given up on may still be running.
func tryLockFile(file *os.File) bool {
	return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
}

// AppendEffects durably adds the effects of request to the journal, without SQLite. It changes
// nothing and returns false unless the file ends exactly before request.FirstSeq, the journal
// has space and no effect adds a row extent; the caller then uses Checkpoint. Writes to one
// repository must not overlap.
func AppendEffects(dataDirectory string, request *actorapi.CheckpointRequest) (isAppended bool, err error) {
	var batch JournalBatch
	isAppended, err = batch.AppendEffects(dataDirectory, request)
	return isAppended, cmp.Or(err, batch.Sync())
}

// AppendEffects is the function AppendEffects without its sync.
func (b *JournalBatch) AppendEffects(dataDirectory string, request *actorapi.CheckpointRequest) (isAppended bool, err error) {
	if len(request.RowIndexes) > 0 {
		return false, nil
	}
	threads.BeginBlockingCall()
	defer threads.EndBlockingCall()
	addedSize := countFrameBytes(request.Effects)
	file, err := openFile(GetPath(dataDirectory, request.Repo), unix.O_RDWR|unix.O_APPEND)
	if err != nil {
		return false, nil //nolint:nilerr // Checkpoint creates the file or reports the failure.
	}
	defer func() {
		if !isAppended {
			file.Close()
		}
	}()
	if !tryLockFile(file) {
		return false, nil
	}
	header := readHeader(file)
	if err := checkHeaderVersion(file, header); err != nil {
		return false, err
	}
	last, isValid := readLastTrailer(file, header, request.Repo)
	if !isValid || last.seq+1 != request.FirstSeq || last.journalSize+uint64(addedSize) > maxJournalBytes {
		return false, nil
	}
	return true, b.writeFile(file, appendFrames(make([]byte, 0, addedSize), request.Repo, last, request.Effects))
}

// CreateWithJournal is like AppendEffects for a database that does not exist: it writes empty
// tables and a journal from seq 1. The caller syncs the shard's directory. An
// interrupted call leaves a damaged file, which is then rebuilt from the log.
func CreateWithJournal(dataDirectory string, request *actorapi.CheckpointRequest) (isCreated bool, err error) {
	var batch JournalBatch
	isCreated, err = batch.CreateWithJournal(dataDirectory, request)
	return isCreated, cmp.Or(err, batch.Sync())
}

// CreateWithJournal is the function CreateWithJournal without its sync.
func (b *JournalBatch) CreateWithJournal(dataDirectory string, request *actorapi.CheckpointRequest) (isCreated bool, err error) {
	template, err := getTemplate()
	if err != nil || request.FirstSeq != 1 || len(request.RowIndexes) > 0 ||
		uint64(frameOverhead+countFrameBytes(request.Effects)) > maxJournalBytes {
		return false, err
	}
	threads.BeginBlockingCall()
	defer threads.EndBlockingCall()
	const flags = unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL
	path := GetPath(dataDirectory, request.Repo)
	file, err := openFile(path, flags)
	if errors.Is(err, os.ErrNotExist) { // With thousands of shards, many databases are the first of their shard.
		if err = CreateShardDirectory(filepath.Dir(path)); err != nil {
			return false, err
		}
		file, err = openFile(path, flags)
	}
	if err != nil {
		return false, nil //nolint:nilerr // Checkpoint handles an existing file.
	}
	content := slices.Concat(template, encodeEmptyJournal(request.Repo, 0))
	return true, b.writeFile(file, appendFrames(content, request.Repo, trailer{journalSize: frameOverhead}, request.Effects))
}

// PreserveEffects durably appends the effects of request to a file that is damaged or missing,
// so that the log can be truncated without discarding them. The file stays damaged.
func PreserveEffects(dataDirectory string, request *actorapi.CheckpointRequest) error {
	path := GetPath(dataDirectory, request.Repo)
	if err := CreateShardDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := openFile(path, unix.O_WRONLY|unix.O_APPEND|unix.O_CREAT)
	if err != nil {
		return err
	}
	frames := appendFrames(nil, request.Repo, trailer{seq: request.FirstSeq - 1, journalSize: maxJournalBytes}, request.Effects)
	var batch JournalBatch
	return errors.Join(batch.writeFile(file, frames), batch.Sync(), durable.SyncDirectory(filepath.Dir(path)))
}

// openFile omits the system calls with which os.OpenFile tries to add a file to the poller.
func openFile(path string, flags int) (*os.File, error) {
	var opened int
	err := diskio.Write(filepath.Dir(path), func() (err error) {
		opened, err = unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
		return err
	})
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(opened), path), nil
}
