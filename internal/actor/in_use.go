package actor

import (
	"context"
	"fmt"
	"sync"

	"gitfleet/internal/layer"
	"gitfleet/internal/model"
)

const (
	// maxInUseBytes bounds the layers that the running reads of a shared worker refer to, and
	// the input of its running loads. Eviction cannot free those.
	maxInUseBytes = 16 << 20
	// Smaller layers are not counted, so ordinary reads take no lock.
	minCountedLayerBytes = 256 << 10
	// Decoding and sorting refs takes up to decodedBytesFactor times their encoded size.
	decodedBytesFactor = 8
)

// inUseSet counts each large layer once, however many reads share it.
type inUseSet struct {
	mutex sync.Mutex
	// An own layer's key has Seq 0, because its versions share their memory.
	layers     map[model.Snapshot]inUseLayer
	totalBytes int64
}

type inUseLayer struct {
	key       model.Snapshot
	size      int64
	readCount int
}

// acquireVersion is getVersion for a read that may block while it holds the version.
// It fails with status.NeedsExclusive if too much other state is in use.
func (h *Host) acquireVersion(ctx context.Context, state *model.RepoState) (committed *version, release func(), err error) {
	if _, committed, err = h.getVersion(ctx, state); err != nil {
		return nil, nil, err
	}
	var counted []inUseLayer
	addLayer := func(key model.Snapshot, used *layer.Layer) {
		if size := estimateLayerSize(used); size >= minCountedLayerBytes {
			counted = append(counted, inUseLayer{key: key, size: size})
		}
	}
	addLayer(model.Snapshot{Repo: state.ID}, committed.own)
	for index, ancestor := range committed.inherited.layers {
		addLayer(committed.inherited.lineage.Ancestors[index], ancestor)
	}
	if len(counted) == 0 || h.exclusive {
		return committed, func() {}, nil
	}
	release = func() { h.inUse.addReads(counted, -1) }
	if totalBytes := h.inUse.addReads(counted, 1); totalBytes > maxInUseBytes {
		release()
		return nil, nil, h.requireExclusive(fmt.Sprintf("reads would hold %d bytes of refs and packs", totalBytes))
	}
	return committed, release, nil
}

// addReads changes the read count of layers and returns the size of all layers in use.
func (s *inUseSet) addReads(layers []inUseLayer, readCount int) (totalBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, changed := range layers {
		if existing, found := s.layers[changed.key]; found {
			changed = existing
		} else {
			s.totalBytes += changed.size
		}
		if changed.readCount += readCount; changed.readCount > 0 {
			s.layers[changed.key] = changed
		} else {
			s.totalBytes -= changed.size
			delete(s.layers, changed.key)
		}
	}
	return s.totalBytes
}

// addBytes changes the size of the input in use and returns the new total.
func (s *inUseSet) addBytes(size int64) (totalBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.totalBytes += size
	return s.totalBytes
}

// decodeLayer runs decode once there is memory to build a layer from inputBytes of effects or
// deltas. It fails with status.NeedsExclusive if too much other state is in use.
func (h *Host) decodeLayer(ctx context.Context, inputBytes int64, decode func() (*layer.Layer, error)) (*layer.Layer, error) {
	if inputBytes < minCountedLayerBytes || h.exclusive {
		return decode()
	}
	defer h.inUse.addBytes(-inputBytes)
	if totalBytes := h.inUse.addBytes(inputBytes); totalBytes > max(maxInUseBytes, inputBytes) {
		return nil, h.requireExclusive(fmt.Sprintf("loads and reads would hold %d bytes of refs and packs", totalBytes))
	}
	release, err := h.reserveBytes(ctx, decodedBytesFactor*inputBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	return decode()
}

func sumLengths(inputs [][]byte) (size int64) {
	for _, input := range inputs {
		size += int64(len(input))
	}
	return size
}
