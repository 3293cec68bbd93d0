package repodb

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb/pagemap"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// MaxContentBytes is the largest database file that a node reads into its memory. Only a worker verifies a larger one.
const MaxContentBytes = 1 << 20

var errTooLarge = errors.New("the database exceeds MaxContentBytes")

// ReadContent returns the file of repo, in buffer if that has the capacity. It may overlap with writes.
func ReadContent(dataDirectory string, repo model.RepoID, buffer []byte) ([]byte, error) {
	opened, err := openForReading(GetPath(dataDirectory, repo))
	if err != nil {
		return buffer[:0], os.NewSyscallError("open", err)
	}
	defer func() { _ = unix.Close(opened) }()
	size, err := unix.Seek(opened, 0, unix.SEEK_END)
	if err != nil {
		return buffer[:0], os.NewSyscallError("lseek", err)
	}
	if size > MaxContentBytes {
		return buffer[:0], errTooLarge
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	_, err = descriptor(opened).ReadAt(buffer, 0)
	return buffer, err
}

// WriteContent creates the file of repo, which must not exist, and does not sync it. It leaves no truncated file.
func WriteContent(dataDirectory string, repo model.RepoID, content []byte) error {
	file, err := openFile(GetPath(dataDirectory, repo), unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Close()); err != nil {
		err = errors.Join(err, os.Remove(file.Name()))
	}
	return err
}

// HasEmptyTables reports whether the pages of a file that starts with prefix are exactly those that CreateWithJournal writes.
func HasEmptyTables(prefix []byte) bool {
	template, err := getTemplate()
	return err == nil && bytes.HasPrefix(prefix, template) // The header has the number of pages.
}

// GetEmptyTables returns the prefix that HasEmptyTables expects, or nil. The caller does not modify it.
func GetEmptyTables() []byte {
	template, _ := getTemplate() // CreateWithJournal reports the error.
	return template
}

// VerifyContent is Verify for a file in memory. It fails with another code than status.Corrupt if the
// tables are ahead of layerID, or if a later release may have written the file.
func VerifyContent(content []byte, layerID model.LayerID) error {
	if version := sqlitefile.ReadUserVersion(content); version > SchemaVersion {
		return status.Errorf(status.Unavailable, "the database of repository %s has the schema version %d", layerID.Repo, version)
	}
	r := &reader{checksumSeed: computeChecksumSeed(layerID.Repo), source: -1, fileSize: int64(len(content)), hasEmptyTables: HasEmptyTables(content)}
	var err error
	if sqlitefile.ReadUserVersion(content) == 0 {
		err = sqlitefile.ErrInvalid
	} else if r.image, err = pagemap.Open(bytes.NewReader(content), content, r.fileSize); err == nil {
		err = r.openPages(content)
	}
	if err == nil {
		err = r.readJournal(content, layerID.Seq)
	}
	if err == nil && r.getTableSeq() > layerID.Seq {
		err = status.Errorf(status.Unavailable, "the tables are at seq %d, expected at most %d", r.getTableSeq(), layerID.Seq)
	}
	if err == nil {
		err = r.verifyAll(layerID)
	}
	return classifyError(layerID.Repo, err)
}
