package odb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
)

const (
	// MaxReadBytes is the size of the largest object that Read returns. It covers every
	// commit, tree and tag; larger blobs need Open.
	MaxReadBytes = pack.MaxMetadataBytes
	// readMemoryBytes is the heap that one read uses for deltas and intermediate results.
	readMemoryBytes = 8 << 20
)

// ErrTooLarge reports an object above MaxReadBytes.
var ErrTooLarge = errors.New("object is too large to read into memory")

// ReadObject finds and reads id. The caller must not modify the content.
func (s *Store) ReadObject(id object.ID) (object.Type, []byte, error) {
	location, err := s.Locate(id)
	if err != nil {
		return 0, nil, err
	}
	content, err := s.Read(location)
	return s.GetType(location), content, err
}

// Read returns the content of the object at location. The caller must not modify it.
// The content stays charged until the end of the call.
func (s *Store) Read(location Location) ([]byte, error) {
	if content, found := s.getCached(location); found {
		return content, s.account.Charge(int64(len(content)))
	}
	size := s.GetEntry(location).Size
	if size > MaxReadBytes {
		return nil, fmt.Errorf("%w: %s has %d bytes", ErrTooLarge, s.GetID(location), size)
	}
	if err := s.account.Charge(size); err != nil {
		return nil, err
	}
	content, buffer, err := s.Load(location, s.NewSpace(readMemoryBytes))
	if buffer != nil {
		defer buffer.Release()
		return bytes.Clone(content), nil
	}
	return content, err
}

// Open streams the content of the object at location, of any size, in bounded memory.
func (s *Store) Open(location Location) (io.ReadCloser, error) {
	entry := s.GetEntry(location)
	if err := s.account.Spend(entry.Size); err != nil {
		return nil, err
	}
	if !entry.Kind.IsDelta() {
		return pack.OpenEntry(s.packs[location.Pack].Data, entry), nil
	}
	content, buffer, err := s.Load(location, s.NewSpace(readMemoryBytes))
	if err != nil {
		return nil, err
	}
	return spill.NewReader(content, buffer), nil
}

func (s *Store) getCached(location Location) ([]byte, bool) {
	return s.cache.Get(s.packs[location.Pack].Index.GetKey(), location.Position)
}

// Load returns the read-only content of an object of any size, allocated in space.
// It is valid until the buffer is released; the buffer is nil if the cache owns the content.
func (s *Store) Load(location Location, space *spill.Space) (content []byte, buffer *spill.Buffer, err error) {
	chain, cached, err := s.collectChain(make([]Location, 0, 16), location)
	if err == nil {
		err = s.account.Spend(s.estimateWork(chain))
	}
	if err != nil {
		return nil, nil, err
	}
	// Caching the results at distances 0, 1, 2, 4, ... makes a walk along the chain
	// cheap in both directions, and one cold read does not flush the cache.
	return s.loadChain(chain, cached, space, func(distance int) bool { return distance&(distance-1) == 0 })
}

// loadChain applies a result of collectChain. It caches the objects that isCached selects
// by their distance from the start of chain.
func (s *Store) loadChain(chain []Location, cached []byte, space *spill.Space, isCached func(distance int) bool) (content []byte, buffer *spill.Buffer, err error) {
	content = cached
	for distance, link := range slices.Backward(chain) {
		source, base := s.packs[link.Pack], buffer
		content, buffer, err = s.loadEntry(space, link, content)
		base.Release()
		if errors.Is(err, pack.ErrInvalid) {
			// Not wrapped: damage to a stored pack must not be reported as a client's error.
			return nil, nil, fmt.Errorf("stored object %s is damaged: %s", s.GetID(link), err.Error())
		} else if err != nil {
			return nil, nil, fmt.Errorf("read object %s: %w", s.GetID(link), err)
		}
		if isCached(distance) && s.cache.CanHold(int64(len(content))) {
			content = bytes.Clone(content)
			buffer.Release()
			buffer = nil
			s.cache.Add(source.Index.GetKey(), link.Position, content)
		}
	}
	return content, buffer, nil
}

// collectChain appends location and its delta bases, up to a whole object or up to but
// excluding a cached one, whose content it returns.
func (s *Store) collectChain(chain []Location, location Location) (_ []Location, cached []byte, err error) {
	for {
		if content, found := s.getCached(location); found {
			return chain, content, nil
		}
		chain = append(chain, location)
		if !s.GetEntry(location).Kind.IsDelta() {
			return chain, nil, nil
		}
		if location, err = s.FindBase(location); err != nil {
			return nil, nil, err
		}
	}
}
