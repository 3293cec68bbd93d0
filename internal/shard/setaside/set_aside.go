// Package setaside stores the databases and packs of writes that a forced recovery has dropped from a shard's log.
//
// The files are hard links, so they need no free space. No catalog names them, and only the operator removes them.
// Package salvage reads them. See journal/design/set-aside-databases.md.
package setaside

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/worker/repodb"
	"gitfleet/internal/worker/repodb/pagedelta"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:ignore Archive

const (
	// DirectoryName is the subdirectory of a data directory that has the archives.
	DirectoryName = "set-aside"
	// A manifest has a version byte, its MessagePack form, and the CRC-32 of both.
	manifestName    = "manifest"
	manifestVersion = 1
	// archivedDeltaSuffix follows the name of a database that is stored as a page delta.
	archivedDeltaSuffix = "-0" + pagedelta.DeltaSuffix
)

// Entry describes one database that was ahead of its log.
type Entry struct {
	// Record is the catalog's record. It has only State.ID if the repository's creation was dropped too.
	Record model.Repository `msg:"r"`
	// RecoveredSeq is the last version that the log kept. The database has later ones.
	RecoveredSeq uint64 `msg:"s"`
	// Header and Size are those of repodb.FileState. The replica can still append to the linked inode.
	Header []byte `msg:"h"`
	Size   int64  `msg:"z"`
}

type manifest struct {
	Entries []Entry `msg:"e"`
}

// Archive has what one recovery of one shard has set aside on a node.
type Archive struct {
	// Directory has the layout of a data directory.
	Directory string
	Entries   []Entry
}

// NewArchive returns an archive without entries. It creates no file.
func NewArchive(dataDirectory string, shard model.ShardID, epoch model.RecoveryEpoch) *Archive {
	return &Archive{Directory: filepath.Join(dataDirectory, DirectoryName, fmt.Sprintf("%d-%d", shard, epoch))}
}

// NewIncomingArchive is NewArchive for the copies of an unfinished snapshot, which can have another history than the replica's own files.
func NewIncomingArchive(dataDirectory string, shard model.ShardID, epoch model.RecoveryEpoch) *Archive {
	return &Archive{Directory: NewArchive(dataDirectory, shard, epoch).Directory + "-incoming"}
}

func (a *Archive) getManifestPath() string { return filepath.Join(a.Directory, manifestName) }

// GetExtentDirectory returns the directory for filestore.ReadExtent.
func (a *Archive) GetExtentDirectory() string { return filepath.Join(a.Directory, "blobs") }

// IsCommitted reports whether Commit has succeeded for the archive's shard and epoch.
func (a *Archive) IsCommitted() bool {
	_, err := os.Lstat(a.getManifestPath())
	return err == nil
}

// AddDatabase links the database of record in dataDirectory, and those files in extents that its versions from
// recoveredSeq on have. The caller excludes writes to the database.
func (a *Archive) AddDatabase(dataDirectory string, extents *filestore.Store, record *model.Repository, recoveredSeq uint64) error {
	id := record.State.ID
	state, err := repodb.ReadFileState(dataDirectory, id)
	if err != nil {
		return err
	}
	files, err := repodb.ListFiles(dataDirectory, id, recoveredSeq)
	if err != nil {
		return err
	}
	for _, file := range files {
		// A replica can have a database before its packs. A salvage reports such a pack, like a damaged one.
		err := linkFile(extents.GetPath(file.ID), filestore.GetExtentPath(a.GetExtentDirectory(), file.ID))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !durable.IsInodeDamage(err) {
			return err
		}
	}
	if err := linkFile(repodb.GetPath(dataDirectory, id), repodb.GetPath(a.Directory, id)); err != nil {
		return err
	}
	a.Entries = append(a.Entries, Entry{Record: *record, RecoveredSeq: recoveredSeq, Header: state.Header[:], Size: state.Size})
	return nil
}

// ReplaceWithDelta links deltaPath and its base instead of the added database of id, which was decoded from them.
func (a *Archive) ReplaceWithDelta(id model.RepoID, deltaPath string) error {
	path := repodb.GetPath(a.Directory, id)
	return errors.Join(linkFile(deltaPath, path+archivedDeltaSuffix),
		linkFile(pagedelta.GetTargetPath(deltaPath)+pagedelta.BaseSuffix, path+pagedelta.BaseSuffix), os.Remove(path))
}

// linkFile replaces the link of an interrupted attempt.
func linkFile(source, target string) error {
	if err := errors.Join(os.MkdirAll(filepath.Dir(target), 0o700), os.RemoveAll(target)); err != nil {
		return err
	}
	return os.Link(source, target)
}

// Commit makes the archive durable, unless it has no entry.
func (a *Archive) Commit() error {
	if len(a.Entries) == 0 {
		return nil
	}
	err := filepath.WalkDir(a.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			err = durable.SyncDirectory(path)
		}
		return err
	})
	parent := filepath.Dir(a.Directory)
	encoded, encodeErr := (&manifest{Entries: a.Entries}).MarshalMsg([]byte{manifestVersion})
	if err := errors.Join(err, encodeErr, durable.SyncDirectory(parent), durable.SyncDirectory(filepath.Dir(parent))); err != nil {
		return err
	}
	return durable.WriteFile(a.getManifestPath(), binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

func readManifest(path string) (stored manifest, _ error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return stored, err
	}
	end := len(encoded) - crc32.Size
	if end < 1 || binary.BigEndian.Uint32(encoded[end:]) != crc32.ChecksumIEEE(encoded[:end]) {
		return stored, fmt.Errorf("%s does not match its checksum", path)
	}
	if err = durable.CheckVersion(path, uint32(encoded[0]), manifestVersion); err == nil {
		_, err = stored.UnmarshalMsg(encoded[1:end])
	}
	return stored, err
}

// ListArchives returns the committed archives of dataDirectory. With an error it still returns the readable ones.
func ListArchives(dataDirectory string) (archives []*Archive, err error) {
	root := filepath.Join(dataDirectory, DirectoryName)
	entries, err := os.ReadDir(root)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		archive := &Archive{Directory: filepath.Join(root, entry.Name())}
		stored, readErr := readManifest(archive.getManifestPath())
		if archive.Entries = stored.Entries; readErr == nil {
			archives = append(archives, archive)
		} else if !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return archives, err
}

// CopyDatabase writes the database of entry, as it was at the recovery, into dataDirectory.
func (a *Archive) CopyDatabase(entry *Entry, dataDirectory string) error {
	sourcePath, path := repodb.GetPath(a.Directory, entry.Record.State.ID), repodb.GetPath(dataDirectory, entry.Record.State.ID)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	source, err := os.Open(sourcePath)
	if errors.Is(err, fs.ErrNotExist) {
		return pagedelta.DecodeFile(path, sourcePath+archivedDeltaSuffix)
	} else if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(path)
	if err != nil {
		return err
	}
	state := repodb.FileState{Size: entry.Size}
	copy(state.Header[:], entry.Header)
	_, err = io.Copy(target, state.NewReader(source))
	return errors.Join(err, target.Close())
}
