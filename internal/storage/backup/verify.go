package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/objectstore"
)

const (
	maxConcurrentVerifications = 16
	maxRememberedBlocks        = 1 << 18
)

// FailureList counts failures, and has the first maxFailures of them.
type FailureList struct {
	FailedCount int64     `json:"failed_count"`
	Failures    []Failure `json:"failures,omitempty"`
}

func (l *FailureList) addFailure(name, message string) {
	l.FailedCount++
	if len(l.Failures) < maxFailures {
		l.Failures = append(l.Failures, Failure{Name: name, Error: message})
	}
}

// Verification is the result of Verify.
type Verification struct {
	ID          string `json:"id"`
	IntactCount int64  `json:"intact_count"`
	FailureList
}

// Verify reads every block of a backup, and lists the repositories that cannot be restored. An empty id selects the newest backup.
func Verify(ctx context.Context, store objectstore.Store, id string) (*Verification, error) {
	id, m, err := openBackup(ctx, store, id)
	if err != nil {
		return nil, err
	}
	scratch, err := openScratchDatabase()
	if err != nil {
		return nil, err
	}
	defer scratch.remove()
	messages := scratch.getTable("m")
	if err := verifyLayers(ctx, store, m.Layers, messages); err != nil {
		return nil, err
	}
	result := &Verification{ID: id}
	for _, omitted := range m.Omitted {
		result.addFailure(omitted.Name, omittedPrefix+omitted.Error)
	}
	return result, m.Repositories.visitEntries(ctx, store, "", func(entry tableEntry) error {
		repository, err := decodeValue[model.Repository](entry.Value, nil)
		if err != nil {
			return err
		}
		for _, snapshot := range listLayers(repository) {
			message, err := messages.getValue(makeLayerKey(snapshot))
			if message == nil || len(message) > 0 {
				result.addFailure(repository.Name, cmp.Or(string(message), "the backup lacks one of its layers"))
				return err
			}
		}
		result.IntactCount++
		return nil
	})
}

// verifyLayers stores a message for each layer, which is empty if the layer is intact.
func verifyLayers(ctx context.Context, store objectstore.Store, layers table, messages scratchTable) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentVerifications)
	intact, _ := lru.New[block, struct{}](maxRememberedBlocks) // Fails only for a size below 1.
	records := newRecordCache(store)
	var locks keyedMutex
	err := layers.visitEntries(ctx, store, "", func(entry tableEntry) error {
		group.Go(func() error {
			record, err := records.readRecord(ctx, entry.Value)
			if err == nil {
				defer locks.lock(parseLayerKey(entry.Key).Repo)()
				blocks := slices.DeleteFunc(record.listBlocks(), intact.Contains)
				err = visitBlocks(ctx, store, blocks, func([]byte) error {
					intact.Add(blocks[0], struct{}{})
					blocks = blocks[1:]
					return nil
				})
			}
			if errors.Is(err, errDamaged) {
				return messages.putValue(entry.Key, []byte(err.Error()))
			}
			return cmp.Or(err, messages.putValue(entry.Key, nil))
		})
		return ctx.Err()
	})
	return cmp.Or(group.Wait(), err)
}
