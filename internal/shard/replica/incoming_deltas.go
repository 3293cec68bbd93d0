package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/worker/repodb"
	"gitfleet/internal/worker/repodb/pagedelta"
)

// A low disk has no room for second copies. There an incoming database is two files: NAME-base, a hard link that
// keeps the inode of the local file, and NAME-EFFECTID.delta, which has the pages that the local file lacks.

const (
	baseSuffix  = pagedelta.BaseSuffix
	deltaSuffix = pagedelta.DeltaSuffix
	// minFreeBytesForDeltas keeps deltas from stopping the writes of the node's other shards.
	minFreeBytesForDeltas = diskspace.MinForWrites + 32<<20
)

func (r *Replica) getDeltaPath(layerID model.LayerID) string {
	return fmt.Sprintf("%s-%x%s", repodb.GetPath(r.getIncomingDirectory(), layerID.Repo), layerID.EffectID, deltaSuffix)
}

func listDeltaPaths(directory string) (deltaPaths []string) {
	paths, _ := listPaths(directory) // The scan copies the databases of an unreadable directory again.
	for path := range paths {
		if strings.HasSuffix(path, deltaSuffix) {
			deltaPaths = append(deltaPaths, path)
		}
	}
	return deltaPaths
}

// openDeltaBase fails if the replica has no database of id, or no space for a delta.
func (r *Replica) openDeltaBase(id model.RepoID) (*os.File, error) {
	if r.haveDeltasFilledDisk {
		return nil, errors.New("the deltas of an earlier fetch filled the disk")
	}
	if err := r.config.Disk.CheckFreeBytes(minFreeBytesForDeltas); err != nil {
		return nil, err
	}
	path := repodb.GetPath(r.getIncomingDirectory(), id) + baseSuffix
	if err := errors.Join(os.RemoveAll(path), os.Link(repodb.GetPath(r.config.DataDirectory, id), path)); err != nil {
		return nil, err
	}
	return os.Open(path)
}

// copyDatabaseDelta is like copyDatabase, but stores the difference from base in the incoming directory.
func (r *Replica) copyDatabaseDelta(ctx context.Context, source model.NodeID, layerID model.LayerID, index uint64, base *os.File) (int64, error) {
	encodeDelta := func(file io.Writer, content io.Reader) error { return pagedelta.Encode(file, base, content) }
	return r.downloadDatabase(ctx, source, layerID, index, encodeDelta, func(temporaryPath string) error {
		return r.renameDownload(layerID.Repo, temporaryPath, r.getDeltaPath(layerID))
	})
}

// installDelta replaces a local database with the target of a sealed delta, and frees the space of the delta and its base.
func (r *Replica) installDelta(deltaPath string) error {
	sealedPath := pagedelta.GetTargetPath(deltaPath)
	directory := repodb.GetShardDirectory(r.config.DataDirectory, r.id)
	temporaryPath := sealedPath + "-decoded"
	err := pagedelta.DecodeFile(temporaryPath, deltaPath)
	if err == nil {
		err = errors.Join(os.Rename(temporaryPath, filepath.Join(directory, filepath.Base(sealedPath))), durable.SyncDirectory(directory))
	}
	return errors.Join(err, os.Remove(deltaPath), os.Remove(sealedPath+baseSuffix), os.RemoveAll(temporaryPath))
}
