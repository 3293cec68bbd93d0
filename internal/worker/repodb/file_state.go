package repodb

import (
	"bytes"
	"io"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// FileState describes a database file at one moment. Later writes to its inode only append and change the header.
type FileState struct {
	// TableSeq is the newest version in the tables. The file has every version from TableSeq to its last.
	TableSeq uint64
	Header   [sqlitefile.HeaderSize]byte
	Size     int64
}

// ReadFileState must not overlap with a write to the database of repo.
func ReadFileState(dataDirectory string, repo model.RepoID) (state FileState, err error) {
	err = withReader(dataDirectory, repo, 0, func(r *reader) error {
		state.TableSeq, state.Size = r.getTableSeq(), r.fileSize
		_, err := r.source.ReadAt(state.Header[:], 0)
		return err
	})
	return state, err
}

// NewReader returns the content that file had when s was read from it.
func (s *FileState) NewReader(file io.ReaderAt) io.Reader {
	return io.MultiReader(bytes.NewReader(s.Header[:]), io.NewSectionReader(file, sqlitefile.HeaderSize, s.Size-sqlitefile.HeaderSize))
}
