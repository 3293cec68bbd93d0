package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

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
	// Damage is what a salvage has guessed or could not read. Those repositories can be restored. An empty Name stands for any.
	Damage []Failure `json:"damage,omitempty"`
}

func (l *FailureList) addFailure(name, message string) {
	l.FailedCount++
	if len(l.Failures) < maxFailures {
		l.Failures = append(l.Failures, Failure{Name: name, Error: message})
	}
}

func (l *FailureList) sortFailures() {
	slices.SortFunc(l.Failures, func(a, b Failure) int { return strings.Compare(a.Name, b.Name) })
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

// Verify reads every block of a backup, and lists the repositories that cannot be restored or that have a ref
// without its object. An empty id selects the newest backup.
func Verify(ctx context.Context, store objectstore.Store, id string) (*Verification, error) {
	return newVerifier(store).verifyBackup(ctx, id, true)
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

// verifyBackup reports refs without objects only with checksRefs. They were broken in the cluster, so they are no damage of the backup.
func (v *verifier) verifyBackup(ctx context.Context, id string, checksRefs bool) (*Verification, error) {
	id, m, err := openBackup(ctx, v.store, id)
	if err != nil {
		return nil, err
	}
	scratch, err := openScratchDatabase()
	if err != nil {
		return nil, err
	}
	defer scratch.remove()
	messages, refs := scratch.getTable("m"), newRefVerifier(v.records, scratch.getTable("l"))
	err = v.verifyLayers(ctx, m.Layers, func(entry tableEntry, damage error) error {
		if damage != nil {
			return messages.putValue(entry.Key, []byte(damage.Error()))
		}
		return cmp.Or(messages.putValue(entry.Key, nil), refs.layers.putValue(entry.Key, entry.Value))
	})
	if err != nil {
		return nil, err
	}
	result := &Verification{ID: id, FailureList: FailureList{Damage: m.Damage}}
	for _, omitted := range m.Omitted {
		result.addFailure(omitted.Name, omittedPrefix+omitted.Error)
	}
	return result, v.verifyRepositories(ctx, m.Repositories, result, func(ctx context.Context, repository *model.Repository) (string, error) {
		for _, layerID := range listLayers(repository) {
			message, err := messages.getValue(makeLayerKey(layerID))
			if message == nil || len(message) > 0 {
				return cmp.Or(string(message), "the backup lacks one of its layers"), err
			}
		}
		if !checksRefs {
			return "", nil
		}
		switch brokenRef, err := refs.describeBrokenRef(ctx, &repository.State); {
		case errors.Is(err, errDamaged):
			return err.Error(), nil
		case brokenRef == "":
			return "", err
		default:
			return "it can be restored, but cannot be cloned until its broken refs are deleted: " + brokenRef, nil
		}
	})
}

// verifyRepositories calls findFailure concurrently for each repository, and counts it in result. The failure of an intact one is empty.
func (v *verifier) verifyRepositories(ctx context.Context, repositories table, result *Verification, findFailure func(context.Context, *model.Repository) (string, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentVerifications)
	hasDamage := map[string]bool{}
	for _, damage := range result.Damage {
		hasDamage[damage.Name] = true
	}
	var mutex sync.Mutex
	addDamagedPage := func(page pageLocation, damage error) {
		mutex.Lock()
		defer mutex.Unlock()
		result.addDamagedPage(page, damage)
	}
	err := repositories.visitIntactEntries(ctx, v.store, "", addDamagedPage, func(entry tableEntry) error {
		repository, err := decodeValue[model.Repository](entry.Value, nil)
		if err != nil {
			return err
		}
		group.Go(func() error {
			failure, err := findFailure(ctx, repository)
			mutex.Lock()
			defer mutex.Unlock()
			if failure != "" {
				result.addFailure(repository.Name, failure)
			} else if !hasDamage[repository.Name] {
				result.IntactCount++
			}
			return err
		})
		return ctx.Err()
	})
	err = cmp.Or(group.Wait(), err)
	result.sortFailures()
	return err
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
