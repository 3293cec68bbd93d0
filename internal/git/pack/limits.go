package pack

import (
	"fmt"

	"gitfleet/internal/git/object"
)

// The limits on a pushed pack. docs/limits.md explains them.
const (
	// MaxPackBytes limits the size of a pack as sent.
	MaxPackBytes = 32 << 30
	// MaxObjectCount limits the entries of a pack.
	MaxObjectCount = 20_000_000
	// MaxBlobBytes limits the inflated size of a blob or a delta.
	MaxBlobBytes = 4<<30 - 1
	// MaxMetadataBytes limits the inflated size of a commit, tree or tag, which readers hold in memory.
	MaxMetadataBytes = 16 << 20
	// MaxDeltaDepth limits a delta chain within one pack. Git itself writes at most 4095.
	MaxDeltaDepth = 10_000
	// The objects in any prefix of a pack may add up to BaseInflatedBytes plus
	// MaxInflationRatio times the size of that prefix. This bounds the work per received byte.
	BaseInflatedBytes = 16 << 30
	MaxInflationRatio = 1000
	// MaxSpillBytes limits the temporary files of one operation.
	MaxSpillBytes = 16 << 30
)

// MaxIndexedBytes bounds the offsets that an index can store.
const MaxIndexedBytes = 1 << 40

// ErrLimitExceeded reports a pack that exceeds one of the limits. It wraps ErrInvalid.
var ErrLimitExceeded = newInvalidError("limit exceeded")

func checkLimit(quantity string, value, limit int64) error {
	if value > limit {
		return fmt.Errorf("%w: %s is %d, the maximum is %d", ErrLimitExceeded, quantity, value, limit)
	}
	return nil
}

func checkObjectSize(objectType object.Type, size int64) error {
	if objectType == object.TypeBlob {
		return checkLimit("object size in bytes", size, MaxBlobBytes)
	}
	return checkLimit("commit, tree or tag size in bytes", size, MaxMetadataBytes)
}
