package catalog

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

// generateReferenceCommand returns a command on three repositories that often adds or removes a reference of any kind.
func generateReferenceCommand(random *rand.Rand, c *Catalog) Command {
	drawID := func() model.RepoID { return model.RepoID{byte(1 + random.IntN(3))} }
	id, fork := drawID(), model.RepoID{byte(1 + random.IntN(5))}
	command := Command{Time: int64(c.GetAppliedIndex()+1) * importLifetime / 50}
	var seq uint64
	if repository := c.GetRepository(id); repository != nil {
		seq = repository.State.Seq
	}
	earlierSeq := random.Uint64N(seq + 1)
	switch random.IntN(24) {
	case 0, 1, 2:
		command.Create = newCreateCommand(id[0], fmt.Sprint("a/", id[0]), model.Live).Create
		command.Create.State.Lineage.Ancestors = []model.LayerID{{Repo: fork, Seq: 1}}
	case 3, 4, 5, 6:
		command.Pin = &AddPins{Parent: id, Forks: []model.RepoID{fork, drawID()}, IsUpdate: random.IntN(2) == 0}
	case 7, 8:
		command.RebuildPins = []PinClaim{{Key: PinKey{Parent: id, Fork: fork}, Seq: earlierSeq, IsDirect: random.IntN(2) == 0}}
	case 9, 10, 11:
		command.Unpin = &PinKey{Parent: id, Fork: fork}
	case 12:
		command.Unpin = &PinKey{Parent: id, Fork: model.RepoID{15: byte(c.GetPinRebuild().Epoch)}}
	case 13:
		command.PinRebuild = &PinRebuild{Epoch: c.GetPinRebuild().Epoch + model.RecoveryEpoch(random.IntN(2)), Phase: PinRebuildPhase(random.IntN(6))}
	case 14:
		command.FinishCollection = &model.LayerID{Repo: id, Seq: earlierSeq}
	case 15:
		pins := []model.VersionMapping{{Source: model.LayerID{Seq: 1, EffectID: 1}}, {Source: model.LayerID{Seq: 1, EffectID: 2}}}
		pins[0].Restored.Seq, pins[1].Restored.Seq = seq, []uint64{seq, earlierSeq}[random.IntN(2)]
		importID := model.ImportID{Key: [16]byte{id[0]}, Nonce: random.Uint64(), Repo: id}
		command.Import = &Import{ID: importID, ReleasesKey: true, Begins: true, Pins: pins, Finishes: true}
	case 16:
		command.Expire = true
	case 17:
		command.Delete = &id
	case 18:
		command.Purge = &id
	default:
		change := model.Change{MayLeaveGarbage: random.IntN(3) == 0}
		change.AddedExtents = []model.Extent{{ID: model.UploadID{Index: c.GetAppliedIndex()}.NewExtentID(0)}}
		if visible := c.ListVisibleExtents(id, math.MaxInt); len(visible) > 1 {
			change.RetiredExtents = []model.ExtentID{visible[0].ID}
		}
		if random.IntN(5) == 0 {
			change.Collection = &model.CollectionChange{FirstSeq: earlierSeq, RemovedIDs: []object.ID{object.NewID(slices.Repeat([]byte{byte(seq)}, 20))}}
		}
		command.Commit = &Commit{Repo: id, ExpectedSeq: seq, Effect: Effect{Change: change}}
	}
	return command
}

// runReferenceCommands applies random commands, and calls check with the stored rows after every 10.
func runReferenceCommands(t *testing.T, getVersion func(index int) model.ClusterVersion, check func(*Catalog, MemoryStore)) {
	for seed := range uint64(20) {
		random, c := rand.New(rand.NewPCG(seed, 0)), New(MemoryStore{}, 0, nullObserver{})
		for index := range 300 {
			command := generateReferenceCommand(random, c)
			command.Version = getVersion(index)
			if applyNext(t, c, command); index%10 == 9 {
				check(c, writeCheckpoint(c, c.BeginCheckpoint()))
			}
		}
	}
}

// The expected digest is that of the rows which release 06eae7c stores for the same log entries.
func TestReferences_ofReleasedVersionsHaveTheRowsOfTheRelease(t *testing.T) {
	digest := sha256.New()
	runReferenceCommands(t, func(index int) model.ClusterVersion { return model.ClusterVersion(min(2+index/60, 4)) }, func(_ *Catalog, rows MemoryStore) {
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			fmt.Fprintf(digest, "%x %x\n", key, rows[key])
		}
	})
	require.Equal(t, "15d8a7dd72100240ecd9853f81c32462d06723f7fc324d3e150ea364ebb6adf4", hex.EncodeToString(digest.Sum(nil)))
}

// A count may exceed its rows only by the references that were added before cluster version 5.
func TestReferences_countsAreTheSumsOfTheRows(t *testing.T) {
	for _, upgradeIndex := range []int{0, 100} {
		kinds := map[ReferenceKind]bool{}
		getVersion := func(index int) model.ClusterVersion {
			if index < upgradeIndex {
				return model.ClusterVersion4
			}
			return model.ClusterVersion5
		}
		runReferenceCommands(t, getVersion, func(c *Catalog, _ MemoryStore) {
			rowCounts, storedCounts, sums := map[string]int{}, map[string]int{}, map[model.RepoID]int{}
			addReference := func(id model.RepoID, seq uint64) { rowCounts[appendNumber(string(id[:]), seq)]++; sums[id]++ }
			for suffix, pin := range scanRows[Pin](&c.overlay, pinTable, "") {
				key := PinKey{Parent: parseRepoID(suffix), Fork: parseRepoID(suffix[len(model.RepoID{}):])}
				kinds[key.GetKind()] = true
				addReference(key.Parent, pin.Seq)
			}
			addIfRowless := func(key PinKey, seq uint64) {
				if c.getFirstPin(key) == nil {
					require.NotZero(t, upgradeIndex, "the reference %v has no row", key)
					addReference(key.Parent, seq)
				}
			}
			for suffix, pin := range scanRows[model.VersionMapping](&c.overlay, importPinTable, "") {
				row := getRow[importRow](&c.overlay, importTable+suffix[:len(makeImportSuffix(model.ImportID{}))])
				addIfRowless(PinKey{Parent: row.Repo, Fork: newImportHolder(importPinTable + suffix)}, pin.Restored.Seq)
			}
			for repository := range c.ListByID(model.RepoID{}) {
				key := PinKey{Parent: repository.State.ID, Fork: newHolder(GarbageReference, 0)}
				if repository.GarbageMark != nil {
					addIfRowless(key, repository.GarbageMark.Seq)
				} else {
					require.Nil(t, c.getFirstPin(key))
				}
				require.Equal(t, sums[key.Parent], repository.PinCount)
			}
			for suffix, count := range scanRows[numberRow](&c.overlay, pinnedSeqTable, "") {
				storedCounts[suffix] = int(*count)
			}
			require.Equal(t, rowCounts, storedCounts)
		})
		require.Len(t, kinds, int(ForkReference)+1)
	}
}

func TestUnpin_keepsTheReferenceOfAGarbageMark(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	applyNext(t, c, Command{Version: model.ClusterVersion5, MarkGarbage: &id})
	keys := c.ListPins(PinKey{}, 10)
	require.Len(t, keys, 1)
	require.Empty(t, c.ListPinningForks(id, 10))
	applyNext(t, c, Command{Version: model.ClusterVersion5, Unpin: &keys[0]})
	require.Equal(t, keys, c.ListPins(PinKey{}, 10))
}
