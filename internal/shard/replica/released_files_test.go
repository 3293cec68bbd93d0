package replica

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/worker/repodb"
)

func TestRemoveReleasedFiles_requiresALaterSnapshot(t *testing.T) {
	f := newExtentFixture(t)
	f.config.DataDirectory = f.directory
	require.NoError(t, repodb.CreateShardDirectory(repodb.GetShardDirectory(f.directory, f.id)))
	keptID, releasedID := model.NewRepoID(f.id), model.NewRepoID(f.id)
	for _, id := range []model.RepoID{keptID, releasedID} {
		f.applyCommand(catalog.Command{Create: &model.Repository{Name: "a/" + id.String(), State: model.RepoState{ID: id, Seq: 1}}})
		require.NoError(t, os.WriteFile(repodb.GetPath(f.directory, id), nil, 0o600))
	}
	databases, appliedIndex := []model.LayerID{{Repo: keptID, Seq: 1}}, f.catalog.GetAppliedIndex()
	require.NoError(t, f.removeReleasedFiles(databases, appliedIndex))
	require.FileExists(t, repodb.GetPath(f.directory, releasedID))
	require.NoError(t, f.removeReleasedFiles(databases, appliedIndex+1))
	require.NoFileExists(t, repodb.GetPath(f.directory, releasedID))
	require.FileExists(t, repodb.GetPath(f.directory, keptID))
}
