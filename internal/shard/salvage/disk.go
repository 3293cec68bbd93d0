// Package salvage reads the repositories in the data directory of a stopped node, and changes no file of it.
//
// It applies the whole Raft log to each catalog in memory, including the entries that are not known to be committed,
// because the node may have acknowledged them. A Disk then answers the calls of a backup in place of a cluster.
// See journal/design/salvage.md.
package salvage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/cluster/versiongate"
	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/catalogdb"
)

// Disk is the state of a stopped node. It does not change after Open, and is safe for concurrent use.
type Disk struct {
	directory, nodeName string
	// linkDirectory is a temporary directory, or empty. See linkSealedDatabases and openDroppedHistory.
	linkDirectory string
	// log and rows are nil if they cannot be opened.
	log      *wal.Log
	rows     *catalogdb.DB
	catalogs map[model.ShardID]*catalog.Catalog
	// effects has each effect in the log by its id, and rowExtents the entry of each row extent that those add.
	effects    map[uint64]loggedEffect
	rowExtents map[model.ExtentID]wal.Location
	histories  map[model.RepoID]*history
	// dropped has the histories that were set aside, by repository. continuations has them by the id of their element of records.
	dropped           map[model.RepoID][]*droppedHistory
	continuations     map[model.RepoID]*droppedHistory
	extentDirectories []string
	// records has the repositories to back up, in name order.
	records          []*model.Repository
	damage, warnings []string
}

// Open reads the catalogs and the log in dataDirectory, which the caller locks. Damage is not an error.
func Open(dataDirectory string) (*Disk, error) {
	nodeName, err := versiongate.ReadNodeName(dataDirectory)
	if err != nil {
		return nil, err
	}
	d := &Disk{
		directory: dataDirectory, nodeName: nodeName, catalogs: map[model.ShardID]*catalog.Catalog{},
		effects: map[uint64]loggedEffect{}, rowExtents: map[model.ExtentID]wal.Location{}, histories: map[model.RepoID]*history{},
		dropped: map[model.RepoID][]*droppedHistory{}, continuations: map[model.RepoID]*droppedHistory{},
		extentDirectories: []string{filepath.Join(dataDirectory, "blobs")},
	}
	entries := core.StoredEntries{}
	d.log, err = wal.Open(wal.Config{
		Directory: filepath.Join(dataDirectory, "log"), IsReadOnly: true, OnRecord: entries.AddRecord,
		OnCorruption: func(offset uint64) {
			d.addDamage("the log lacks records at offset %d, which may have had pushes", offset)
		},
	})
	if errors.Is(err, fs.ErrPermission) {
		return nil, err
	} else if err != nil {
		d.addDamage("the log is unreadable, so the pushes after the last checkpoint are missing: %v", err)
		clear(entries)
	}
	shards := entries.ListShards()
	if d.rows, err = catalogdb.OpenReadOnly(dataDirectory); err != nil {
		d.addDamage("the names and settings of the last checkpoint are missing: %v", err)
	} else {
		shards = append(shards, d.rows.ListShards()...)
	}
	for _, shard := range slices.Compact(slices.Sorted(slices.Values(shards))) {
		if shard != model.SystemShard {
			d.replayShard(shard, entries[shard])
		}
	}
	d.openArchives()
	d.selectRecords()
	return d, nil
}

// Close closes the files.
func (d *Disk) Close() (err error) {
	if d.log != nil {
		err = d.log.Close()
	}
	if d.rows != nil {
		err = errors.Join(err, d.rows.Close())
	}
	return errors.Join(err, os.RemoveAll(d.linkDirectory))
}

// GetNodeName returns the name of the node that has written the directory.
func (d *Disk) GetNodeName() string { return d.nodeName }

// ListFindings returns the damage that Open has found, and where the repositories may differ from what clients last saw.
func (d *Disk) ListFindings() (damage, warnings []string) { return d.damage, d.warnings }

func (d *Disk) addDamage(format string, arguments ...any) {
	d.damage = append(d.damage, fmt.Sprintf(format, arguments...))
}

func (d *Disk) addWarning(format string, arguments ...any) {
	d.warnings = append(d.warnings, fmt.Sprintf(format, arguments...))
}
