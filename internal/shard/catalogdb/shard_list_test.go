package catalogdb

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestDB_ListShards_followsEveryKindOfWrite(t *testing.T) {
	db := openTestDB(t)
	require.Empty(t, db.ListShards())
	writeRows(t, db.GetShard(2), 1, nil)
	require.Equal(t, []model.ShardID{2}, db.ListShards())

	var exported bytes.Buffer
	require.NoError(t, db.GetShard(2).Export(&exported))
	require.NoError(t, db.GetShard(2).Remove())
	require.Empty(t, db.ListShards())

	imported, err := db.GetShard(2).ReadExport(&exported, func(string, []byte) {})
	require.NoError(t, err)
	require.NoError(t, imported.Commit())
	require.Equal(t, []model.ShardID{2}, db.ListShards())
}
