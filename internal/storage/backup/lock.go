package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/storage/objectstore"
	"gitfleet/internal/support/wait"
)

// A deletion must not run beside a backup, whose bundles no manifest lists yet. Each writes a lock
// and then lists the locks, so at least one of two sees the other. Locks of one kind do not conflict.
const (
	createLock = "create"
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

type storeLock struct {
	store       objectstore.Store
	name        string
	stopRenewal func()

	mutex sync.Mutex
	// renewedAt has no monotonic reading, because that clock stops while a machine is suspended.
	renewedAt time.Time
}

// acquireLock fails if a lock of the other kind exists. The caller releases the result.
func acquireLock(ctx context.Context, store objectstore.Store, kind string) (*storeLock, error) {
	lock := &storeLock{store: store, name: path.Join(lockDirectory, kind+"-"+rand.Text()), renewedAt: time.Now().Round(0)}
	if err := store.Put(ctx, lock.name, []byte(kind)); err != nil {
		return nil, err
	}
	renewing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for wait.Sleep(renewing, lockRenewalInterval) && lock.checkHeld() == nil {
			lock.renew(renewing, kind)
		}
	})
	lock.stopRenewal = func() {
		cancel()
		renewal.Wait()
	}
	if err := lock.checkOtherLocks(ctx, kind); err != nil {
		lock.release()
		return nil, err
	}
	return lock, nil
}

func (l *storeLock) renew(ctx context.Context, kind string) {
	ctx, cancel := context.WithTimeout(ctx, lockRenewalInterval)
	defer cancel()
	start := time.Now().Round(0)
	if l.store.Put(ctx, l.name, []byte(kind)) == nil && l.checkHeld() == nil {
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
	for _, object := range objects {
		match, age := lockPattern.FindStringSubmatch(object.Name), objects[ownIndex].ModifiedAt.Sub(object.ModifiedAt)
		switch {
		case match == nil:
		case age > lockExpiry:
			err = errors.Join(err, l.store.Delete(ctx, object.Name))
		case match[1] != kind:
			return fmt.Errorf("`gitfleet backup %s` is using the store; if it was killed, its lock %s expires in %s", match[1], object.Name, (lockExpiry - age).Round(time.Second))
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
