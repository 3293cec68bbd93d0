package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"gitfleet/internal/storage/objectstore"
	"gitfleet/internal/support/wait"
)

// A deletion must not run beside a backup, whose bundles no manifest lists yet. Each writes a lock
// and then lists the locks, so at least one of two sees the other. Locks of one kind do not conflict.
// A full backup has its own kind, because a concurrent incremental one would supersede it with the old bundles.
const (
	createLock = "create"
	fullLock   = "create --full"
	deleteLock = "delete"

	lockRenewalInterval = 30 * time.Second
	// A holder stops after lockLossTimeout without a renewal, well before others remove its lock after lockExpiry.
	lockLossTimeout = 3 * time.Minute
	lockExpiry      = 5 * time.Minute
)

var (
	lockPattern = regexp.MustCompile(`^locks/(create|delete)-[A-Z2-7]{26}$`)
	errLockLost = errors.New("the lock in the store could not be renewed in time; run the command again")
)

// fullLockPrefix starts a name that earlier releases read as a lock of the kind createLock.
const fullLockPrefix = lockDirectory + "/" + createLock + "-FULLBACKUP"

func newLockName(kind string) string {
	if kind == fullLock {
		return fullLockPrefix + rand.Text()[:16]
	}
	return path.Join(lockDirectory, kind+"-"+rand.Text())
}

// parseLockKind returns "" unless name is that of a lock.
func parseLockKind(name string) string {
	switch match := lockPattern.FindStringSubmatch(name); {
	case match == nil:
		return ""
	case strings.HasPrefix(name, fullLockPrefix):
		return fullLock
	default:
		return match[1]
	}
}

type storeLock struct {
	store       objectstore.Store
	name        string
	stopRenewal func()
	// acquiredAt is from the clock of the store.
	acquiredAt time.Time

	mutex sync.Mutex
	// renewedAt has no monotonic reading, because that clock stops while a machine is suspended.
	renewedAt time.Time
}

// acquireLock fails if a lock of another kind exists. The caller releases the result.
func acquireLock(ctx context.Context, store objectstore.Store, kind string) (*storeLock, error) {
	lock, err := writeRenewedObject(ctx, store, newLockName(kind))
	if err == nil {
		err = lock.checkOtherLocks(ctx, kind)
	}
	if err != nil {
		lock.release() // The store may have applied a request that was canceled.
		return nil, err
	}
	return lock, nil
}

// writeRenewedObject also returns a lock with an error. The object is empty, so that a full disk has space for it.
func writeRenewedObject(ctx context.Context, store objectstore.Store, name string) (*storeLock, error) {
	lock := &storeLock{store: store, name: name, renewedAt: time.Now().Round(0), stopRenewal: func() {}}
	if err := store.Put(ctx, name, []byte{}); err != nil {
		return lock, err
	}
	renewing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var renewal sync.WaitGroup
	renewal.Go(func() {
		// A lock that others may have removed must not return. A restoreMarker may.
		for wait.Sleep(renewing, lockRenewalInterval) && (lock.checkHeld() == nil || parseLockKind(name) == "") {
			lock.renew(renewing)
		}
	})
	lock.stopRenewal = func() {
		cancel()
		renewal.Wait()
	}
	return lock, nil
}

func (l *storeLock) renew(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lockRenewalInterval)
	defer cancel()
	start := time.Now().Round(0)
	if l.store.Put(ctx, l.name, []byte{}) == nil && l.checkHeld() == nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.renewedAt = start
	}
}

// checkOtherLocks removes the expired locks. It compares only times of the store's own clock.
func (l *storeLock) checkOtherLocks(ctx context.Context, kind string) error {
	objects, err := l.store.List(ctx, lockDirectory)
	if err != nil {
		return err
	}
	ownIndex := slices.IndexFunc(objects, func(object objectstore.Object) bool { return object.Name == l.name })
	if ownIndex < 0 {
		return fmt.Errorf("the store does not list the new object %s: backups need consistent listings", l.name)
	}
	l.acquiredAt = objects[ownIndex].ModifiedAt
	for _, object := range objects {
		otherKind, age := parseLockKind(object.Name), l.acquiredAt.Sub(object.ModifiedAt)
		switch {
		case otherKind == "":
		case age > lockExpiry:
			err = errors.Join(err, l.store.Delete(ctx, object.Name))
		case otherKind != kind:
			return fmt.Errorf("`gitfleet backup %s` is using the store; if it was killed, its lock %s expires in %s", otherKind, object.Name, (lockExpiry - age).Round(time.Second))
		}
	}
	return err
}

func (l *storeLock) checkHeld() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.renewedAt) > lockLossTimeout {
		return errLockLost
	}
	return nil
}

func (l *storeLock) release() {
	l.stopRenewal()
	ctx, cancel := context.WithTimeout(context.Background(), lockRenewalInterval)
	defer cancel()
	_ = l.store.Delete(ctx, l.name) // Otherwise it expires.
}
