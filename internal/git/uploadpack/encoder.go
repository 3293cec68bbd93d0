package uploadpack

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"io"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/revwalk"
)

const (
	// New deltas are computed between objects of minDeltaObjectBytes to maxDeltaObjectBytes.
	minDeltaObjectBytes = 64
	maxDeltaObjectBytes = 16 << 20
	maxNewDeltaBytes    = 2 << 20
	// deltaMemoryBytes is the heap that the two objects take before they spill.
	deltaMemoryBytes = 4 << 20

	loadCost        revwalk.Cost = 20_000
	loadByteCost    revwalk.Cost = 2
	deltaByteCost   revwalk.Cost = 1
	deflateByteCost revwalk.Cost = 10
)

// objectEncoder computes the zlib streams that no pack stores. Its results depend only on its
// arguments, so a request that is planned again yields the same bytes.
type objectEncoder struct {
	store  *odb.Store
	walker *revwalk.Walker
	// cache, which may be nil, holds earlier results.
	cache *odb.Cache
	// cachesOnlyDeltas is set for a derivation, whose successors take its whole objects from its spool.
	cachesOnlyDeltas bool
}

func estimateLoadCost(store *odb.Store, location odb.Location) revwalk.Cost {
	entry := store.GetEntry(location)
	size := revwalk.Cost(entry.Size)
	if entry.Kind.IsDelta() {
		if base, err := store.FindBase(location); err == nil { // The load reports the error.
			size = max(size, revwalk.Cost(store.GetEntry(base).Size))
		}
	}
	return loadCost + loadByteCost*size + size*revwalk.Cost(entry.Depth)/16
}

// estimateWholeCost returns the cost of writeWhole.
func (e *objectEncoder) estimateWholeCost(location odb.Location) revwalk.Cost {
	return estimateLoadCost(e.store, location) + deflateByteCost*revwalk.Cost(e.store.GetEntry(location).Size)
}

// estimateDeltaCost returns the cost of encodeDelta without a cache.
func (e *objectEncoder) estimateDeltaCost(target, base odb.Location) revwalk.Cost {
	return estimateLoadCost(e.store, target) + estimateLoadCost(e.store, base) + deltaByteCost*revwalk.Cost(e.store.GetEntry(target).Size)
}

// getCached returns the result of compute for the object at location. variant, an object id or
// nil, distinguishes the results for one object.
func (e *objectEncoder) getCached(location odb.Location, variant []byte, compute func() ([]byte, error)) ([]byte, error) {
	if e.cache == nil {
		return compute()
	}
	key := e.store.ListPacks()[location.Pack].Index.GetKey()
	subtle.XORBytes(key[:], key[:], variant)
	if cached, found := e.cache.Get(key, location.Position); found {
		return cached, nil
	}
	computed, err := compute()
	if err == nil {
		e.cache.Add(key, location.Position, computed)
	}
	return computed, err
}

// writeWhole writes the zlib stream of the whole object at location.
func (e *objectEncoder) writeWhole(output *segmentWriter, location odb.Location) error {
	if e.cache == nil || e.cachesOnlyDeltas || !e.cache.CanHold(e.store.GetEntry(location).Size) {
		return e.deflateObject(output, location)
	}
	stream, err := e.getCached(location, nil, func() ([]byte, error) {
		var buffer bytes.Buffer
		err := e.deflateObject(&buffer, location)
		return buffer.Bytes(), err
	})
	if err == nil {
		_, err = output.Write(stream)
	}
	return err
}

func (e *objectEncoder) deflateObject(output io.Writer, location odb.Location) error {
	if err := e.walker.Spend(e.estimateWholeCost(location)); err != nil {
		return err
	}
	content, err := e.store.Open(location)
	if err != nil {
		return err
	}
	defer content.Close()
	return pack.Deflate(output, content)
}

// encodeDelta returns the zlib stream of a delta from base to target, and its inflated size.
// The size is 0 if no delta is worth sending.
func (e *objectEncoder) encodeDelta(target, base odb.Location) (stream []byte, dataSize int64, err error) {
	targetSize, baseSize := e.store.GetEntry(target).Size, e.store.GetEntry(base).Size
	if min(targetSize, baseSize) < minDeltaObjectBytes || max(targetSize, baseSize) > maxDeltaObjectBytes || baseSize < targetSize/2 {
		return nil, 0, nil
	}
	encoded, err := e.getCached(target, e.store.ListPacks()[base.Pack].Index.GetHash(base.Position), func() ([]byte, error) {
		if err := e.walker.Spend(e.estimateDeltaCost(target, base)); err != nil {
			return nil, err
		}
		delta, err := e.computeDelta(target, base)
		if err != nil {
			return nil, err
		}
		buffer := bytes.NewBuffer(binary.AppendUvarint(nil, uint64(len(delta))))
		if len(delta) > 0 {
			err = pack.Deflate(buffer, bytes.NewReader(delta))
		}
		return buffer.Bytes(), err
	})
	if err != nil {
		return nil, 0, err
	}
	size, length := binary.Uvarint(encoded)
	return encoded[length:], int64(size), nil
}

// measureDelta is a revwalk.Selection.MeasureDelta. The next step of the traversal or the writer repeats any error.
func (e *objectEncoder) measureDelta(target, base odb.Location) int64 {
	stream, dataSize, _ := e.encodeDelta(target, base)
	if dataSize == 0 {
		return e.store.GetEntry(target).Size
	}
	return int64(len(stream))
}

// computeDelta returns nil if the delta has more than half the size of target, as git does.
func (e *objectEncoder) computeDelta(target, base odb.Location) ([]byte, error) {
	space := e.store.NewSpace(deltaMemoryBytes)
	baseContent, baseBuffer, err := e.store.Load(base, space)
	if err != nil {
		return nil, err
	}
	defer baseBuffer.Release()
	targetContent, targetBuffer, err := e.store.Load(target, space)
	if err != nil {
		return nil, err
	}
	defer targetBuffer.Release()
	if delta, isEncoded := pack.AppendDelta(nil, baseContent, targetContent, min(len(targetContent)/2, maxNewDeltaBytes)); isEncoded {
		return delta, nil
	}
	return nil, nil
}
