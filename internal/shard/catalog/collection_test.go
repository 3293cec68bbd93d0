package catalog

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/btree"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
)

// maxCommandReadCount allows each step of a collection three seeks and the rows that they return.
const maxCommandReadCount = 10 * maxCollectionSteps

type storedRow struct {
	key   string
	value []byte
}

// countingStore is a Store that counts its seeks and the rows that it reads.
type countingStore struct {
	rows      *btree.BTreeG[storedRow]
	readCount int
}

func (s *countingStore) Get(key string) []byte {
	s.readCount++
	row, _ := s.rows.Get(storedRow{key: key})
	return row.value
}

func (s *countingStore) Scan(prefix, start string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		s.readCount++
		s.rows.AscendGreaterOrEqual(storedRow{key: start}, func(row storedRow) bool {
			s.readCount++
			return strings.HasPrefix(row.key, prefix) && yield(row.key, row.value)
		})
	}
}

// lifetime is the range of sequence numbers at which an extent is visible.
type lifetime struct{ addedSeq, retiredSeq uint64 }

// parentFixture is a catalog with one parent, and a model of that parent's pins and extents.
type parentFixture struct {
	*Catalog
	t       *testing.T
	store   *countingStore
	version model.ClusterVersion
	parent  model.RepoID
	seq     uint64
	pins    map[model.RepoID]uint64
	extents map[model.ExtentID]*lifetime
	visible []model.ExtentID
	// maxReadCount is the highest number of stored rows that one command has read.
	maxReadCount int
}

func newParentFixture(t *testing.T, version model.ClusterVersion) *parentFixture {
	f := &parentFixture{
		t: t, store: &countingStore{rows: btree.NewG(16, func(a, b storedRow) bool { return a.key < b.key })}, version: version,
		parent: model.RepoID{1}, pins: map[model.RepoID]uint64{}, extents: map[model.ExtentID]*lifetime{},
	}
	f.Catalog = New(f.store, 0, nullObserver{})
	f.applyCommand(newCreateCommand(1, "a/parent", model.Live))
	return f
}

func (f *parentFixture) applyCommand(command Command) {
	command.Version = f.version
	previousCount := f.store.readCount
	if err := f.Apply(f.GetAppliedIndex()+1, &command).Err; err != nil {
		f.t.Fatal(err)
	}
	f.maxReadCount = max(f.maxReadCount, f.store.readCount-previousCount)
}

// restart moves every row to the store, and empties the caches.
func (f *parentFixture) restart() {
	for key, value := range f.BeginCheckpoint().ListRows() {
		if f.store.rows.Delete(storedRow{key: key}); value != nil {
			f.store.rows.ReplaceOrInsert(storedRow{key, value})
		}
	}
	f.Catalog = New(f.store, f.GetAppliedIndex(), nullObserver{})
}

// commitExtents adds addedCount extents and retires the newest retiredCount.
func (f *parentFixture) commitExtents(addedCount, retiredCount int) {
	keptCount := max(len(f.visible)-retiredCount, 0)
	change := model.Change{RetiredExtents: slices.Clone(f.visible[keptCount:])}
	for _, id := range change.RetiredExtents {
		f.extents[id].retiredSeq = f.seq + 1
	}
	f.visible = f.visible[:keptCount]
	for ordinal := range uint64(addedCount) {
		id := model.UploadID{Index: f.GetAppliedIndex()}.NewExtentID(ordinal)
		f.extents[id], f.visible = &lifetime{f.seq + 1, math.MaxUint64}, append(f.visible, id)
		change.AddedExtents = append(change.AddedExtents, model.Extent{ID: id})
	}
	f.applyCommand(Command{Commit: &Commit{Repo: f.parent, ExpectedSeq: f.seq, Effect: Effect{Change: change}}})
	f.seq++
}

// addFork commits a fork that expires at expiresAt.
func (f *parentFixture) addFork(expiresAt int64) (id model.RepoID) {
	binary.BigEndian.PutUint64(id[8:], (f.GetAppliedIndex()+1)*0x9e3779b97f4a7c15)
	f.applyCommand(Command{Create: &model.Repository{State: model.RepoState{ID: id}, Name: id.String(), ParentID: f.parent, ExpiresAt: expiresAt}})
	f.applyCommand(Command{Pin: &AddPins{Parent: f.parent, Forks: []model.RepoID{id}}})
	f.pins[id] = f.seq
	return id
}

func (f *parentFixture) removePin(fork model.RepoID) {
	f.applyCommand(Command{Unpin: &PinKey{Parent: f.parent, Fork: fork}})
	delete(f.pins, fork)
}

func (f *parentFixture) finishCollection() {
	for f.NeedsCollection() {
		f.applyCommand(Command{Collect: true})
	}
}

// listExpectedExtents returns, sorted, the extents that the live parent or a pin can see.
func (f *parentFixture) listExpectedExtents() (expected []model.Extent) {
	var seqs []uint64
	for _, seq := range f.pins {
		seqs = append(seqs, seq)
	}
	if _, err := f.GetLiveRepository(f.parent); err == nil {
		seqs = append(seqs, f.seq)
	}
	slices.Sort(seqs)
	for id, visible := range f.extents {
		if index, _ := slices.BinarySearch(seqs, visible.addedSeq); index < len(seqs) && seqs[index] < visible.retiredSeq {
			expected = append(expected, model.Extent{ID: id})
		}
	}
	slices.SortFunc(expected, func(a, b model.Extent) int { return slices.Compare(a.ID[:], b.ID[:]) })
	return expected
}

// Until the upgrade the result must be exact after each command, as on a replica of release 0b2bdf3.
func TestCollection_dropsExactlyTheUnreadableExtents(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for seed := range uint64(24) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newParentFixture(t, model.ClusterVersion1)
		var forks []model.RepoID
		upgradeStep, deletionStep := random.IntN(150), 60+random.IntN(120)
		drawCount := func() int { return []int{0, 1, 2, 3, 2 * maxCollectionSteps}[random.IntN(4)+random.IntN(8)/7] }
		for step := 0; step < 150 || len(forks) > 0; step++ {
			if step >= upgradeStep { // Entries of version 1 may follow the first of version 2.
				f.version = model.ClusterVersion2 - model.ClusterVersion(random.IntN(8)/7)
			}
			switch choice := random.IntN(10); {
			case step == deletionStep:
				f.applyCommand(Command{Delete: &f.parent})
			case choice < 4 && step < deletionStep:
				f.commitExtents(drawCount(), drawCount())
			case choice < 7 && step < min(deletionStep, 150):
				forks = append(forks, f.addFork(0))
			case choice < 9 && len(forks) > 0:
				index := random.IntN(len(forks))
				f.removePin(forks[index])
				forks = slices.Delete(forks, index, index+1)
			case random.IntN(2) == 0:
				f.restart()
			case f.NeedsCollection():
				f.applyCommand(Command{Collect: true})
			}
			expected, actual := f.listExpectedExtents(), listExtents(f.Catalog)
			if !f.NeedsCollection() {
				require.True(t, slices.Equal(expected, actual), "seed %d, step %d: %d extents, expected %d", seed, step, len(actual), len(expected))
			}
			require.False(t, step < upgradeStep && f.NeedsCollection(), "seed %d, step %d", seed, step)
			for _, extent := range expected {
				if f.IsGarbage(ExtentKey{Repo: f.parent, Extent: extent.ID}) {
					t.Fatalf("seed %d, step %d: readable extent %s was dropped", seed, step, extent.ID)
				}
			}
		}
		f.finishCollection()
		require.Equal(t, f.listExpectedExtents(), listExtents(f.Catalog), "seed %d", seed)
		_, indexed := findFirstRow[numberRow](&f.overlay, retiredTable, "")
		require.Nil(t, indexed, "seed %d", seed)
	}
}

// expireForks returns the stored rows that are read for each fork, from its expiry until it is purged.
// Each fork pins another version, and the parent has an extent for every tenth one, half of them retired.
func expireForks(t *testing.T, forkCount int, getExpiry func(index, count int) int64, deletesParent bool) (meanReadCount float64, maxReadCount int) {
	f := newParentFixture(t, model.ClusterVersion2)
	for index := range forkCount {
		f.commitExtents((index%10+1)/10, (index%20+1)/20)
		f.addFork(getExpiry(index, forkCount))
	}
	f.restart()
	f.store.readCount, f.maxReadCount = 0, 0
	if deletesParent {
		f.applyCommand(Command{Delete: &f.parent})
	}
	for now := f.GetNextExpiry(); now != 0; now = f.GetNextExpiry() {
		f.applyCommand(Command{Time: now + 50, Expire: true})
		for _, released := range f.ListUnfinalized(model.RepoID{}, math.MaxInt) {
			f.removePin(released.State.ID)
			f.applyCommand(Command{Purge: &released.State.ID})
		}
		f.finishCollection()
	}
	meanReadCount = float64(f.store.readCount) / float64(forkCount)
	require.Equal(t, f.listExpectedExtents(), listExtents(f.Catalog))
	return meanReadCount, f.maxReadCount
}

func TestCatalog_rowsReadPerForkAreIndependentOfTheNumberOfForks(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const usualForkCount = 12_000
	for name, scenario := range map[string]struct {
		getExpiry     func(index, count int) int64
		deletesParent bool
	}{
		"oldest first":                 {func(index, _ int) int64 { return int64(1 + index) }, false},
		"newest first, deleted parent": {func(index, count int) int64 { return int64(count - index) }, true},
		"scattered, deleted parent":    {func(index, count int) int64 { return int64(1 + index*7919%count) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expected, _ := expireForks(t, usualForkCount/10, scenario.getExpiry, scenario.deletesParent)
			actual, maxReadCount := expireForks(t, 10*usualForkCount, scenario.getExpiry, scenario.deletesParent)
			t.Logf("%.1f and %.1f rows for each fork, at most %d in a command", expected, actual, maxReadCount)
			require.Less(t, actual, 1.5*expected)
			require.Less(t, maxReadCount, maxCommandReadCount)
		})
	}
}

func TestCatalog_rowsReadByOneCallAreBoundedBesideManyExtentsAndPins(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const count = 50_000
	f := newParentFixture(t, model.ClusterVersion1)
	var forks []model.RepoID
	for range count {
		f.commitExtents(1, 0)
		forks = append(forks, f.addFork(0))
	}
	f.restart()
	f.version = model.ClusterVersion2
	for _, call := range []struct {
		name         string
		maxReadCount int
		run          func()
	}{
		{"the first command after an upgrade", 2 * maxCollectionSteps, func() { f.applyCommand(Command{OpenStage: 1}) }},
		{"a push", 5, func() { f.commitExtents(2, 0) }},
		{"a compaction", 100, func() { f.commitExtents(2, 16) }},
		{"a fork", 50, func() { f.ListVisibleExtents(f.parent, 32); f.addFork(0) }},
		{"an unpin", 20, func() { f.removePin(forks[count/2]) }},
		{"the start of a checkpoint", 5, func() { f.BeginCheckpoint() }},
		{"a page of names", 30, func() {
			next, stop := iter.Pull(f.ListByName("", "8"))
			defer stop()
			next()
		}},
		{"a deletion", maxCommandReadCount, func() { f.applyCommand(Command{Delete: &f.parent}) }},
		{"a step of collection", maxCommandReadCount, func() { f.applyCommand(Command{Collect: true}) }},
	} {
		f.store.readCount = 0
		call.run()
		require.LessOrEqual(t, f.store.readCount, call.maxReadCount, call.name)
	}
	f.finishCollection()
	require.Equal(t, f.listExpectedExtents(), listExtents(f.Catalog))
}

func TestScanRows_equalsAMapAfterRunsOfDeletions(t *testing.T) {
	for seed := range uint64(50) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newParentFixture(t, model.ClusterVersion2)
		var isPresent [2][200]bool
		for range 300 {
			f.applied++
			table, first, isAdded := random.IntN(2), random.IntN(200), random.IntN(3) == 0
			prefix := fmt.Sprint("z", table)
			for number := first; number < min(first+1<<random.IntN(7), 200); number++ {
				if isPresent[table][number] = isAdded; isAdded {
					f.putRow(appendNumber(prefix, uint64(number)), new(numberRow))
				} else {
					f.removeRow(appendNumber(prefix, uint64(number)))
				}
			}
			if random.IntN(30) == 0 {
				f.restart()
			}
			var expected, actual []int
			first = random.IntN(200)
			for number := first; number < 200; number++ {
				if isPresent[table][number] {
					expected = append(expected, number)
				}
			}
			for suffix := range scanRows[numberRow](&f.overlay, prefix, appendNumber("", uint64(first))) {
				actual = append(actual, int(parseNumber(suffix)))
			}
			require.Equal(t, expected, actual, "seed %d", seed)
		}
	}
}
