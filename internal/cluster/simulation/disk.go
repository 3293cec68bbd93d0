package simulation

import (
	"cmp"
	"maps"
	"slices"

	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
)

// logRecord is a record of the shared log. Its data is nil if it is corrupt.
type logRecord struct {
	location wal.Location
	data     []byte
}

// disk implements core.Log and stores checkpoints. Records from syncedOffset on are volatile.
type disk struct {
	records                              []logRecord
	startOffset, syncedOffset, endOffset uint64
	checkpoints                          map[model.ShardID]checkpoint
	// bases has the databases of destroyed replicas.
	bases map[model.ShardID]map[model.RepoID][]uint64
}

func newDisk() *disk {
	return &disk{checkpoints: map[model.ShardID]checkpoint{}, bases: map[model.ShardID]map[model.RepoID][]uint64{}}
}

func (d *disk) Append(header, data []byte) wal.Location {
	location := wal.Location{Offset: d.endOffset, Size: uint32(len(header) + len(data))}
	d.records, d.endOffset = append(d.records, logRecord{location, slices.Concat(header, data)}), location.GetEnd()
	return location
}

func (d *disk) findRecord(offset uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(d.records, offset, func(record logRecord, offset uint64) int {
		return cmp.Compare(record.location.Offset, offset)
	})
}

func (d *disk) Read(location wal.Location) ([]byte, error) {
	index, isFound := d.findRecord(location.Offset)
	switch {
	case !isFound:
		return nil, wal.ErrTruncated
	case d.records[index].data == nil:
		return nil, wal.ErrCorrupt
	}
	return d.records[index].data, nil
}

// Truncate drops as much as it is allowed to, which is the hardest case for its caller.
func (d *disk) Truncate(offset uint64) uint64 {
	if offset > d.startOffset {
		index, _ := d.findRecord(offset)
		d.records, d.startOffset = d.records[index:], offset
	}
	return d.startOffset
}

func (d *disk) Shrink() {}

// loseRecordsFrom drops the volatile records from offset on and makes the others durable.
func (d *disk) loseRecordsFrom(offset uint64) {
	if index, _ := d.findRecord(offset); index < len(d.records) {
		d.records, d.endOffset = d.records[:index], d.records[index].location.Offset
	}
	d.syncedOffset = d.endOffset
}

func (d *disk) copyImage() *disk {
	image := *d
	image.records, image.checkpoints, image.bases = slices.Clone(d.records), maps.Clone(d.checkpoints), maps.Clone(d.bases)
	image.loseRecordsFrom(image.syncedOffset)
	return &image
}
