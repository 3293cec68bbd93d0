package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

func TestDisk_selectRecords_trustsOnlyACommittedDeletion(t *testing.T) {
	t.Parallel()
	const shard, name = 1, "team/app"
	deletedID, successorID := model.NewRepoID(shard), model.NewRepoID(shard)
	for isCommitted, expectedNames := range map[bool][]string{true: {name}, false: {getFallbackName(deletedID), name}} {
		d := &Disk{directory: t.TempDir(), histories: map[model.RepoID]*history{}}
		c := catalog.New(catalog.MemoryStore{}, 0, deletionObserver{d})
		d.catalogs = map[model.ShardID]*catalog.Catalog{shard: c}
		for index, command := range []*catalog.Command{
			{Create: &model.Repository{Name: name, State: model.RepoState{ID: deletedID}}},
			{Delete: &deletedID},
			{Purge: &deletedID},
			{Create: &model.Repository{Name: name, State: model.RepoState{ID: successorID}}},
		} {
			command.Version = model.SupportedClusterVersion
			d.applyCommand(c, core.StoredEntry{Index: uint64(index + 1), IsCommitted: isCommitted}, command)
		}
		d.selectRecords()
		var names []string
		for _, record := range d.records {
			names = append(names, record.Name)
		}
		require.Equal(t, expectedNames, names)
		require.Equal(t, successorID, d.records[len(names)-1].State.ID)
	}
}
