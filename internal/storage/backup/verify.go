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

// addDamagedPage counts a page of the table of repositories as one failure, because its names are unknown.
func (l *FailureList) addDamagedPage(page pageLocation, damage error) {
	l.addFailure(page.LastKey, "its record is unreadable, and so may be those of a few hundred preceding names: "+damage.Error())
}

// Verification is the result of Verify.
type Verification struct {
	ID          string `json:"id"`
	IntactCount int64  `json:"intact_count"`
	FailureList
}

// Verify reads every block of a backup, and lists the repositories that cannot be restored. An empty id selects the newest backup.
func Verify(ctx context.Context, store objectstore.Store, id string) (*Verification, error) {
	return newVerifier(store).verifyBackup(ctx, id)
}

// verifier compares blocks with their checksums, and skips those that it has recently found intact. It is safe for concurrent use.
type verifier struct {
	store        objectstore.Store
	records      *recordCache
	intactBlocks *lru.Cache[block, struct{}]
}

func newVerifier(store objectstore.Store) *verifier {
	intactBlocks, _ := lru.New[block, struct{}](maxRememberedBlocks) // Fails only for a size below 1.
	return &verifier{store: store, records: newRecordCache(store), intactBlocks: intactBlocks}
}

func (v *verifier) verifyBackup(ctx context.Context, id string) (*Verification, error) {
	id, m, err := openBackup(ctx, v.store, id)
	if err != nil {
		return nil, err
	}
	scratch, err := openScratchDatabase()
	if err != nil {
		return nil, err
	}
	defer scratch.remove()
	messages := scratch.getTable("m")
	err = v.verifyLayers(ctx, m.Layers, func(entry tableEntry, damage error) error {
		if damage != nil {
			return messages.putValue(entry.Key, []byte(damage.Error()))
		}
		return messages.putValue(entry.Key, nil)
	})
	if err != nil {
		return nil, err
	}
	result := &Verification{ID: id}
	for _, omitted := range m.Omitted {
		result.addFailure(omitted.Name, omittedPrefix+omitted.Error)
	}
	return result, m.Repositories.visitIntactEntries(ctx, v.store, "", result.addDamagedPage, func(entry tableEntry) error {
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

// verifyLayers calls report concurrently for each layer. damage is nil if the layer is intact.
func (v *verifier) verifyLayers(ctx context.Context, layers table, report func(entry tableEntry, damage error) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentVerifications)
	var locks keyedMutex
	err := layers.visitIntactEntries(ctx, v.store, "", ignoreLayerPage, func(entry tableEntry) error {
		group.Go(func() error {
			defer locks.lock(parseLayerKey(entry.Key).Repo)()
			err := v.verifyLayer(ctx, entry.Value)
			if err != nil && !errors.Is(err, errDamaged) {
				return err
			}
			return report(entry, err)
		})
		return ctx.Err()
	})
	return cmp.Or(group.Wait(), err)
}

// verifyLayer fails with errDamaged unless every block of the layerEntry is intact.
func (v *verifier) verifyLayer(ctx context.Context, encodedEntry []byte) error {
	record, err := v.records.readRecord(ctx, encodedEntry)
	if err != nil {
		return err
	}
	blocks := slices.DeleteFunc(record.listBlocks(), v.intactBlocks.Contains)
	return visitBlocks(ctx, v.store, blocks, func([]byte) error {
		v.intactBlocks.Add(blocks[0], struct{}{})
		blocks = blocks[1:]
		return nil
	})
}
