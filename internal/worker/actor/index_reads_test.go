package actor

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/support/pageset"
)

// Only recorded pages are verified, so no other page may affect a result.
func TestIndex_resultsDependOnlyOnRecordedPages(t *testing.T) {
	var builder gittest.PackBuilder
	var commits []object.ID
	for number := range 300 {
		commits = append(commits, builder.AddCommit(fmt.Append(nil, number), commits[max(0, number-8):]...))
	}
	intact, _, err := ingest.IndexSmallPack(t.Context(), newTestNode(t).createRepository().openView().Store, builder.Encode())
	require.NoError(t, err)
	mapped := append([]byte(nil), intact...)
	index, err := pack.ParseIndex(mapped)
	require.NoError(t, err)
	reads := pageset.New(mapped, new(sync.Mutex), func() {})
	index.RecordReadsIn(reads)
	for position := range index.Len() {
		id := index.GetID(position)
		queries := []func() string{
			func() string { return index.GetID(position).String() },
			func() string { return fmt.Sprint(index.Find(id)) },
			func() string { return fmt.Sprint(index.GetEntry(position)) },
		}
		if index.GetType(position) == object.TypeCommit {
			queries = append(queries, func() string { return fmt.Sprint(index.GetCommit(position)) })
		}
		for _, runQuery := range queries {
			reads.Drain(func(int) {})
			expected := runQuery()
			clear(mapped)
			reads.Drain(func(page int) {
				offset := page * pageset.PageBytes
				copy(mapped[offset:], intact[offset:min(offset+pageset.PageBytes, len(intact))])
			})
			require.Equal(t, expected, runQuery(), "position %d", position)
			copy(mapped, intact)
		}
	}
}
