package catalog

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
)

func generateCommand(random *rand.Rand, c *Catalog) Command {
	drawID := func() model.RepoID { return model.RepoID{byte(1 + random.IntN(6))} }
	id, now := drawID(), int64(c.GetAppliedIndex())*100
	command := Command{Time: now, RestoreWindow: random.Int64N(2) * 3000}
	drawName := func() string { return fmt.Sprint("n/", random.IntN(5)) }
	labels := model.Labels{fmt.Sprint("a=", random.IntN(2)), fmt.Sprint("b=", random.IntN(2))}
	switch random.IntN(14) {
	case 0, 1:
		command = newCreateCommand(id[0], drawName(), model.Phase(random.IntN(2)))
		command.Create.ExpiresAt = ComputeExpiry(now, random.Int64N(4))
		command.Create.Labels = labels
	case 2:
		command.FinishFork = &FinishFork{Repo: id}
	case 3:
		command.Pin = &AddPins{Parent: id, Forks: []model.RepoID{drawID(), drawID()}}
	case 4:
		command.Unpin = &PinKey{Parent: id, Fork: drawID()}
	case 5:
		command.Delete, command.Idempotency = &id, &model.Idempotency{Key: [16]byte{byte(random.IntN(30))}}
	case 6:
		command.Purge = &id
	case 7:
		command.Expire = true
	case 8:
		command.Update = &Update{Repo: id, Settings: model.RepoSettings{TTLSeconds: new(random.Int64N(4)), Labels: &labels}}
	case 9:
		command.Restore = &Restore{Name: drawName(), TTLSeconds: random.Int64N(4)}
	case 10:
		command.EndRestoreWindow = &id
	default:
		command.Commit = &Commit{Repo: id}
		if repository := c.GetRepository(id); repository != nil {
			command.Commit.ExpectedSeq = repository.State.Seq
		}
		change := &command.Commit.Effect.Change
		change.AddedExtents = []model.Extent{{ID: model.UploadID{Index: c.GetAppliedIndex()}.NewExtentID(0)}}
		if visible := c.ListVisibleExtents(id, math.MaxInt); len(visible) > 1 {
			change.RetiredExtents = []model.ExtentID{visible[0].ID}
		}
	}
	return command
}

func writeCheckpoint(c *Catalog, checkpoint *Checkpoint) MemoryStore {
	store := c.store.(MemoryStore)
	store.Write(checkpoint.ListRows())
	c.FinishCheckpoint(checkpoint)
	return store
}

func requireLabelIndexMatchesRecords(t *testing.T, c *Catalog) {
	labels := model.Labels{"a=0", "b=1"}
	var expected []*model.Repository
	for repository := range c.ListByName("n/", "n/0") {
		if slices.Equal(repository.Labels, labels) {
			expected = append(expected, repository)
		}
	}
	require.Equal(t, expected, slices.Collect(c.ListByLabels(labels, "n/", "n/0")))
}

// A catalog that checkpoints, abandons checkpoints and restarts behaves like one that never
// does, and neither keeps a row once everything is deleted.
func TestCatalog_checkpointsAreInvisible(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected, actual := New(MemoryStore{}, 0, nullObserver{}), New(MemoryStore{}, 0, nullObserver{})
		applyToBoth := func(command Command) {
			if expected.GetAppliedIndex() > seed { // The cluster is upgraded at some point.
				command.Version = model.ClusterVersion2
			}
			require.Equal(t, applyNext(t, expected, command), applyNext(t, actual, command), "seed %d", seed)
			require.Equal(t, listExtents(expected), listExtents(actual), "seed %d", seed)
			requireLabelIndexMatchesRecords(t, actual)
		}
		var running *Checkpoint
		for range 200 {
			applyToBoth(generateCommand(random, expected))
			switch step := random.IntN(20); {
			case step < 2:
				running = actual.BeginCheckpoint()
			case step < 6 && running != nil:
				writeCheckpoint(actual, running)
				running = nil
			case step == 6:
				actual, running = New(writeCheckpoint(actual, actual.BeginCheckpoint()), actual.GetAppliedIndex(), nullObserver{}), nil
			}
		}
		require.Equal(t, writeCheckpoint(expected, expected.BeginCheckpoint()), writeCheckpoint(actual, actual.BeginCheckpoint()), "seed %d", seed)

		for _, key := range actual.ListPins(PinKey{}, math.MaxInt) {
			applyToBoth(Command{Unpin: &key})
		}
		for _, repository := range slices.Collect(actual.ListByID(model.RepoID{})) {
			id := &repository.State.ID
			for _, command := range []Command{{AbortFork: id}, {Delete: id}, {EndRestoreWindow: id}, {Purge: id}} {
				applyToBoth(command)
			}
		}
		applyToBoth(Command{Time: math.MaxInt64, Expire: true})
		remaining := slices.Sorted(maps.Keys(writeCheckpoint(actual, actual.BeginCheckpoint())))
		require.Equal(t, []string{retiredIndexKey, attemptLogKey}, remaining, "seed %d", seed)
	}
}
