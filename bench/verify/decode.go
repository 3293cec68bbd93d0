package verify

import (
	"bytes"
	"cmp"
	"crypto/sha1"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zlib"

	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// entry is an inflated pack entry.
type entry struct {
	pack.EntryHeader
	data []byte
	// base is set for an offset delta.
	base *entry
	// resolved is the entry's object once its Type is not 0.
	resolved workload.Object
}

var inflaterPool sync.Pool

// inflateEntry consumes one zlib stream, which must hold size bytes, from input.
func inflateEntry(input *bytes.Reader, size int64) (data []byte, err error) {
	inflater, isReused := inflaterPool.Get().(io.Reader)
	if isReused {
		err = inflater.(zlib.Resetter).Reset(input, nil)
	} else {
		inflater, err = zlib.NewReader(input)
	}
	if err != nil {
		return nil, err
	}
	defer inflaterPool.Put(inflater)
	if data, err = io.ReadAll(io.LimitReader(inflater, size+1)); err == nil && int64(len(data)) != size {
		err = fmt.Errorf("inflated size differs from the declared %d bytes", size)
	}
	return data, err
}

// DecodePack returns the objects of a pack. findLocal supplies the delta bases of a thin pack.
func DecodePack(data []byte, findLocal func(object.ID) (workload.Object, bool)) (workload.ObjectSet, error) {
	entryCount, err := pack.ParseHeader(data)
	if err = cmp.Or(CheckChecksum(data), err); err != nil {
		return nil, err
	}
	entries, err := decodeEntries(data[pack.HeaderSize:len(data)-sha1.Size], entryCount)
	if err != nil {
		return nil, err
	}
	return resolveEntries(entries, findLocal)
}

// decodeEntries inflates the bytes between a pack's header and its checksum.
func decodeEntries(encoded []byte, entryCount uint32) ([]*entry, error) {
	var entries []*entry
	byOffset := map[int64]*entry{}
	for offset := int64(0); offset < int64(len(encoded)); {
		header, headerLength, err := pack.ParseEntryHeader(object.SHA1, encoded[offset:])
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", len(entries), err)
		}
		decoded := &entry{EntryHeader: header, base: byOffset[offset-header.BaseDistance]}
		input := bytes.NewReader(encoded[offset+int64(headerLength):])
		if decoded.data, err = inflateEntry(input, header.DataSize); err != nil {
			return nil, fmt.Errorf("entry %d: %w", len(entries), err)
		}
		entries, byOffset[offset] = append(entries, decoded), decoded
		offset = int64(len(encoded) - input.Len())
	}
	if len(entries) != int(entryCount) {
		return nil, fmt.Errorf("header declares %d entries, found %d", entryCount, len(entries))
	}
	return entries, nil
}

type objectFinder func(object.ID) (workload.Object, bool)

// resolveEntries applies every delta. It makes several passes, because a delta may precede its base.
func resolveEntries(entries []*entry, findLocal objectFinder) (workload.ObjectSet, error) {
	objects := workload.ObjectSet{}
	for len(entries) > 0 {
		var deferred []*entry
		for _, current := range entries {
			base, found := current.findBase(objects, findLocal)
			if !found {
				deferred = append(deferred, current)
			} else if err := current.resolveObject(base, objects); err != nil {
				return nil, err
			}
		}
		if len(deferred) == len(entries) {
			return nil, fmt.Errorf("%d deltas have no base in the pack or the clone, such as %q", len(deferred), deferred[0].BaseID)
		}
		entries = deferred
	}
	return objects, nil
}

func (e *entry) findBase(objects workload.ObjectSet, findLocal objectFinder) (workload.Object, bool) {
	if !e.Kind.IsDelta() {
		return workload.Object{Type: object.Type(e.Kind)}, true
	}
	if e.base != nil {
		return e.base.resolved, e.base.resolved.Type != 0
	}
	if base, found := objects[e.BaseID]; found {
		return base, true
	}
	return findLocal(e.BaseID)
}

func (e *entry) resolveObject(base workload.Object, objects workload.ObjectSet) error {
	e.resolved = workload.Object{Type: base.Type, Content: e.data}
	if e.Kind.IsDelta() {
		var content bytes.Buffer
		if err := pack.ApplyDelta(&content, base.Content, e.data); err != nil {
			return err
		}
		e.resolved.Content = content.Bytes()
	}
	id, err := object.SHA1.ComputeID(e.resolved.Type, e.resolved.Content)
	objects[id] = e.resolved
	return err
}
