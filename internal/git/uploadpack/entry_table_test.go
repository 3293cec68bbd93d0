package uploadpack

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/spill"
	"gitfleet/internal/support/tempfile"
)

// A lost key selects another object, and a derived pack would keep that result for every later clone.
func TestEntryTable_reportsALostPage(t *testing.T) {
	if spill.VerifyReads() != nil {
		t.Skip("the damage of an earlier run belongs to the process")
	}
	var objects revwalk.Set
	for position := range uint32(tableMemoryBytes / 8) {
		objects.Add(odb.Location{Position: position})
	}
	store := odb.NewStore(object.SHA1, odb.NewCache(1<<20, t.TempDir()), nil)
	for _, lostCount := range []int{0, 512} {
		require.NoError(t, spill.VerifyReads())
		table, err := newEntryTable(store, &objects)
		require.NoError(t, err)
		table.setPending(1)
		table.setWritten(1, 12, 0)
		clear(table.keys[512:][:lostCount])
		table.release()
	}
	require.ErrorIs(t, spill.VerifyReads(), tempfile.ErrDamaged)
}
