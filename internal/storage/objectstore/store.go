// Package objectstore keeps named, immutable byte strings in a directory or an S3-compatible bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

// Store is safe for concurrent use. Names have the form DIRECTORY/FILE. The error for an absent object wraps fs.ErrNotExist.
type Store interface {
	// Put atomically and durably creates or replaces an object.
	Put(ctx context.Context, name string, data []byte) error
	Get(ctx context.Context, name string) ([]byte, error)
	// GetRange returns fewer than length bytes if the object ends earlier.
	GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List returns the objects of a directory in name order.
	List(ctx context.Context, directory string) ([]Object, error)
	// Delete succeeds if the object is absent.
	Delete(ctx context.Context, name string) error
	// Lock takes an advisory lock on an object until unlock is called or the process ends, and does not wait. A shared
	// lock needs no write access. A bucket has no locks.
	Lock(name string, isExclusive bool) (unlock func(), err error)
}

// ErrLocked is the error of Store.Lock for an object with a conflicting lock.
var ErrLocked = errors.New("another process has locked the object")

// Object is an element of a listing. ModifiedAt is from the clock of the store.
type Object struct {
	Name       string
	Size       int64
	ModifiedAt time.Time
}

// Open returns the store at location, which is a path or s3://BUCKET/PREFIX. It does no I/O.
func Open(location string, config S3Config) (Store, error) {
	scheme, rest, isURL := strings.Cut(location, "://")
	switch scheme = strings.ToLower(strings.TrimSpace(scheme)); {
	case !isURL && scheme != "" && !strings.HasPrefix(scheme, "s3:"): // Cleaning a path turns s3:// into s3:/.
		return directoryStore(location), nil
	case scheme == "file" && strings.HasPrefix(rest, "/"):
		return directoryStore(rest), nil
	case scheme == "s3":
		return openS3(strings.TrimSpace(rest), config)
	}
	return nil, fmt.Errorf("the store is %q: expected a directory or s3://BUCKET/PREFIX", location)
}
