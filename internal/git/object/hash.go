package object

import (
	"crypto/sha1"
	"crypto/sha256"
	"errors"
	"hash"
	"strconv"
	"sync"

	"github.com/pjbgf/sha1cd"
)

// ErrCollision reports content that is one half of a SHA-1 collision attack.
var ErrCollision = errors.New("content is part of a SHA-1 collision attack")

// Hasher computes object ids, with collision detection for SHA-1.
type Hasher struct {
	format  Format
	digest  hash.Hash
	scratch [maxIDSize]byte
}

var hasherPools = [...]sync.Pool{
	SHA1:   {New: func() any { return &Hasher{format: SHA1, digest: sha1cd.New()} }},
	SHA256: {New: func() any { return &Hasher{format: SHA256, digest: sha256.New()} }},
}

// NewHasher starts the id of an object with size bytes of content.
func (f Format) NewHasher(objectType Type, size int64) *Hasher {
	h := hasherPools[f].Get().(*Hasher)
	h.digest.Reset()
	header := append(append(h.scratch[:0], objectType.String()...), ' ')
	h.digest.Write(append(strconv.AppendInt(header, size, 10), 0))
	return h
}

// Write adds content. It never fails.
func (h *Hasher) Write(content []byte) (int, error) { return h.digest.Write(content) }

// Finish returns the id, or ErrCollision. The Hasher must not be used afterwards.
func (h *Hasher) Finish() (ID, error) {
	defer hasherPools[h.format].Put(h)
	detector, ok := h.digest.(sha1cd.CollisionResistantHash)
	if !ok {
		return NewID(h.digest.Sum(h.scratch[:0])), nil
	}
	sum, collides := detector.CollisionResistantSum(h.scratch[:0])
	if collides {
		return ID{}, ErrCollision
	}
	return NewID(sum), nil
}

// ComputeID returns the id of an object, or ErrCollision.
func (f Format) ComputeID(objectType Type, content []byte) (ID, error) {
	h := f.NewHasher(objectType, int64(len(content)))
	h.digest.Write(content)
	return h.Finish()
}

// NewChecksum returns the hash of a pack trailer. A trailer only detects damage,
// so it needs no collision detection.
func (f Format) NewChecksum() hash.Hash {
	if f == SHA256 {
		return sha256.New()
	}
	return sha1.New()
}
