package replica

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/setaside"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb"
)

// writeUnloggedEffects adds count effects after seq to the database of id. The id of each is firstID plus its seq.
func (r *Replica) writeUnloggedEffects(t *testing.T, id model.RepoID, seq, count, firstID uint64) {
	request := &actorapi.CheckpointRequest{Repo: id, FirstSeq: seq + 1}
	for ; count > 0; seq, count = seq+1, count-1 {
		effect := &layer.Effect{ID: firstID + seq + 1}
		if seq > 0 {
			effect.ParentID = firstID + seq
		}
		request.Effects = append(request.Effects, layer.Encode(effect))
	}
	isAppended, err := repodb.AppendEffects(r.config.DataDirectory, request)
	if require.NoError(t, err); !isAppended {
		require.NoError(t, repodb.Checkpoint(r.config.DataDirectory, request, nil))
	}
}

func (r *Replica) listSetAsideIDs(t *testing.T) (ids []model.RepoID) {
	records, err := r.store.ListSetAsideRecords()
	require.NoError(t, err)
	for _, record := range records {
		ids = append(ids, record.State.ID)
	}
	return ids
}

func (r *Replica) applyCreation(index uint64, name string) model.RepoID {
	id := model.NewRepoID(r.id)
	r.Apply(index, (&catalog.Command{Create: &model.Repository{Name: name, State: model.RepoState{ID: id}}}).Encode())
	return id
}

func TestApply_setsAsideDatabasesOnceForEachEpoch(t *testing.T) {
	r := openStoredReplica(t, new(transporttest.Cluster), 1, ignoringObserver{})
	r.databaseScanSignal.Stop() // The replica has no workers.
	dropped, later, unrecorded := r.applyCreation(1, "a/dropped"), r.applyCreation(2, "a/later"), model.NewRepoID(r.id)
	r.writeUnloggedEffects(t, dropped, 0, 2, 100)
	r.writeUnloggedEffects(t, unrecorded, 0, 1, 200)
	r.beginEpoch(7)
	require.ElementsMatch(t, []model.RepoID{dropped, unrecorded}, r.listSetAsideIDs(t))

	r.writeUnloggedEffects(t, dropped, 2, 1, 100)
	archives, err := setaside.ListArchives(r.config.DataDirectory)
	require.NoError(t, err)
	copyDirectory := t.TempDir()
	for index := range archives[0].Entries {
		require.NoError(t, archives[0].CopyDatabase(&archives[0].Entries[index], copyDirectory))
	}
	versions, err := repodb.ListVersions(copyDirectory, dropped)
	require.NoError(t, err)
	require.Equal(t, model.LayerID{Repo: dropped, Seq: 2, EffectID: 102}, versions[len(versions)-1], "a later append to the inode must not count")

	// A restart replays the entry when a checkpoint of the new history has written databases.
	require.NoError(t, os.RemoveAll(archives[0].Directory))
	r.writeUnloggedEffects(t, later, 0, 1, 300)
	r.Apply(3, (&catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 7}}).Encode())
	require.Empty(t, r.listSetAsideIDs(t))
	r.Apply(4, (&catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 8}}).Encode())
	require.Len(t, r.listSetAsideIDs(t), 3)
}

func TestSetAsideDroppedWrites_comparesWithTheRecordsOfASnapshot(t *testing.T) {
	r := openStoredReplica(t, new(transporttest.Cluster), 1, ignoringObserver{})
	r.databaseScanSignal.Stop()
	current, diverged, purged := r.applyCreation(1, "a/current"), r.applyCreation(2, "a/diverged"), r.applyCreation(3, "a/purged")
	for _, id := range []model.RepoID{current, diverged, purged} {
		r.writeUnloggedEffects(t, id, 0, 3, 100)
	}
	require.NoError(t, r.setAsideDroppedWrites(7, map[model.RepoID]*model.Repository{
		current:  {State: model.RepoState{ID: current, Seq: 9, Epochs: model.EpochStarts{{Epoch: 7, Seq: 4}}}},
		diverged: {State: model.RepoState{ID: diverged, Seq: 9, Epochs: model.EpochStarts{{Epoch: 7, Seq: 3}}}},
	}))
	require.Equal(t, []model.RepoID{diverged}, r.listSetAsideIDs(t))
}

func TestListArchives_reportsADamagedManifest(t *testing.T) {
	r := openStoredReplica(t, new(transporttest.Cluster), 1, ignoringObserver{})
	r.databaseScanSignal.Stop()
	r.writeUnloggedEffects(t, r.applyCreation(1, "a/dropped"), 0, 1, 100)
	r.beginEpoch(7)
	path := filepath.Join(setaside.NewArchive(r.config.DataDirectory, r.id, 7).Directory, "manifest")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range content {
		damaged := slices.Clone(content)
		damaged[offset] ^= 1
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err := r.store.ListSetAsideRecords()
		require.Error(t, err, "offset %d", offset)
	}
}

func TestSetAsideDroppedWrites_includesTheCopiesOfAnUnfinishedSnapshot(t *testing.T) {
	for name, freeBytes := range map[string]int64{"whole": diskspace.MinForExtents, "delta": diskspace.MinForExtents - 1} {
		for _, interruption := range []string{"none", "restart", "restart after the seal"} {
			t.Run(name+", "+interruption, func(t *testing.T) {
				r, local := copyPrunedDatabase(t, freeBytes)
				copied := model.LayerID{Repo: local.Repo, Seq: housekeeping.RecentVersionCount + 1}
				if interruption == "restart after the seal" {
					require.NoError(t, r.sealIncomingDatabases([]model.LayerID{copied}, snapshotIndex))
				}
				if interruption != "none" {
					r.recoverIncomingDatabases(previousIndex)
				}
				require.NoError(t, r.setAsideDroppedWrites(7, nil))
				require.NoError(t, os.RemoveAll(r.getIncomingRoot()))
				writeDatabase(t, r.config.DataDirectory, local.Repo, local.Seq+1)

				archives, err := setaside.ListArchives(r.config.DataDirectory)
				require.NoError(t, err)
				require.Len(t, archives, 1)
				require.Len(t, archives[0].Entries, 1)
				require.Equal(t, "a/b", archives[0].Entries[0].Record.Name)
				copyDirectory := t.TempDir()
				require.NoError(t, archives[0].CopyDatabase(&archives[0].Entries[0], copyDirectory))
				require.NoError(t, repodb.Verify(copyDirectory, copied))
			})
		}
	}
}

func TestDiscardUnusableCopies_trustsNoCopyOfAnEarlierProcess(t *testing.T) {
	r, _, _ := copyOneDatabase(t, diskspace.MinForExtents)
	require.NoError(t, r.discardUnusableCopies())
	r.recoverIncomingDatabases(previousIndex)
	require.True(t, r.hasIncomingDirectory())
	require.NoError(t, r.discardUnusableCopies())
	require.NoDirExists(t, r.getIncomingRoot())
}
