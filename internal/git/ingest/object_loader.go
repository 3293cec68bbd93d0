package ingest

import (
	"fmt"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
)

// objectLoader reads objects again after their pack has been indexed, within a budget.
type objectLoader struct {
	store     *odb.Store
	config    *pack.IndexerConfig
	index     *pack.Index
	workBytes int64
}

// loadObject loads an object of the repository or, unless isStored is set, of the pack.
func (l *objectLoader) loadObject(id object.ID, isStored bool) (pack.Base, error) {
	store := l.store
	if !isStored {
		store = store.WithTentativePack(odb.NewPack(l.index, l.config.Stored))
	}
	loaded, _, err := store.LoadBase(id.Bytes(), l.config.Space, l.chargeWork)
	if err == nil {
		// A cached object has no chain to charge, but it is parsed all the same.
		if err = l.chargeWork(int64(len(loaded.Content))); err != nil {
			loaded.Buffer.Release()
		}
	}
	return loaded, err
}

func (l *objectLoader) chargeWork(workBytes int64) error {
	if l.workBytes += workBytes; l.workBytes <= pack.BaseInflatedBytes {
		return l.config.Space.Account.Spend(workBytes)
	}
	return fmt.Errorf("%w: checking control files and deep trees reads more than %d bytes", pack.ErrLimitExceeded, int64(pack.BaseInflatedBytes))
}
