package ingest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/prerequisite"
)

func newStore(t testing.TB, format object.Format) *odb.Store {
	return gittest.NewStore(t, format, 16<<20)
}

func pushLargePack(t testing.TB, store *odb.Store, data []byte) *odb.Store {
	t.Helper()
	var index bytes.Buffer
	stream := iotest.OneByteReader(bytes.NewReader(data))
	require.NoError(t, ingest.IndexLargePack(t.Context(), store, stream, bytes.NewReader(data), &index))
	return store.WithPack(gittest.OpenPack(t, index.Bytes(), data))
}

func TestIndexPack_matchesGit(t *testing.T) {
	prerequisite.SkipIfShort(t)
	paths := map[string]func(testing.TB, *odb.Store, []byte) *odb.Store{"small": gittest.PushPack, "large": pushLargePack}
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		repository := gittest.NewRepository(t, format)
		repository.AddCommits(120, 4, 40)
		repository.RunGit("tag", "--message=Release", "v1", "main")
		expected := repository.ListObjects("v1")
		for name, pushPack := range paths {
			for _, options := range [][]string{{"--thin"}, {"--thin", "--delta-base-offset"}} {
				t.Run(fmt.Sprint(format, name, options), func(t *testing.T) {
					store := newStore(t, format)
					for _, revisions := range []string{"main~40", "main~1 ^main~40", "main ^main~5", "v1 ^main", "main ^main"} {
						store = pushPack(t, store, repository.CreatePack(revisions, options...))
					}
					gittest.RequireObjects(t, store, expected)
					gittest.RequireObjects(t, odb.NewStore(format, odb.NewCache(0, t.TempDir()), store.ListPacks()), expected)
				})
			}
		}
	}
}

func TestIndexPack_resolvesDeltasThatPrecedeTheirBase(t *testing.T) {
	var builder gittest.PackBuilder
	builder.AddRefDelta(gittest.ComputeID(object.TypeBlob, []byte("ab")), gittest.EncodeDelta(2, 1, "c"))
	builder.AddOffsetDelta(gittest.EncodeDelta(3, 1, "d"))
	builder.AddRefDelta(gittest.ComputeID(object.TypeBlob, []byte("a")), gittest.EncodeDelta(1, 1, "b"))
	builder.AddObject(object.TypeBlob, []byte("a"))
	store := gittest.PushPack(t, newStore(t, object.SHA1), builder.Encode())
	gittest.RequireObjects(t, store, []gittest.Object{gittest.NewBlob([]byte("abcd"))})
}

func limitStore(t *testing.T, store *odb.Store) *odb.Store {
	return store.WithAccount(budget.NewPool(func(int) {}).OpenAccount(t.Context()))
}

func TestIndexSmallPack_needsExclusiveForLargeResultsAndBases(t *testing.T) {
	base := bytes.Repeat([]byte("0123456789"), 100_000)
	result := gittest.NewBlob(append(bytes.Repeat(base, 16), 'x'))
	var first, second gittest.PackBuilder
	first.AddRefDelta(first.AddObject(object.TypeBlob, base), gittest.EncodeDelta(len(base), 16, "x"))
	second.AddRefDelta(result.ID, gittest.EncodeDelta(len(result.Content), 0, "small"))

	store := newStore(t, object.SHA1)
	for _, data := range [][]byte{first.Encode(), second.Encode()} {
		_, _, err := ingest.IndexSmallPack(t.Context(), limitStore(t, store), data)
		require.ErrorIs(t, err, budget.ErrOverLimit)
		store = gittest.PushPack(t, store, data)
	}
	gittest.RequireObjects(t, store, []gittest.Object{result, gittest.NewBlob([]byte("small"))})
}

func TestIndexSmallPack_chargesTheStoredChainOfASmallBase(t *testing.T) {
	const size, depth = 1 << 20, 200
	var stored, thin gittest.PackBuilder
	stored.AddObject(object.TypeBlob, make([]byte, size))
	for number := range depth {
		stored.AddOffsetDelta(gittest.EncodeDelta(size+number, 1, "x"))
	}
	stored.AddOffsetDelta(gittest.EncodeDelta(size+depth, 0, "small"))
	thin.AddRefDelta(gittest.NewBlob([]byte("small")).ID, gittest.EncodeDelta(5, 1, "!"))
	_, _, err := ingest.IndexSmallPack(t.Context(), limitStore(t, pushLargePack(t, newStore(t, object.SHA1), stored.Encode())), thin.Encode())
	require.ErrorIs(t, err, budget.ErrOverLimit)
}

func TestIndexLargePack_spillsTablesOfManyObjects(t *testing.T) {
	var builder gittest.PackBuilder
	var expected []gittest.Object
	for number := range 27_000 {
		content := fmt.Appendf(nil, "blob %d", number)
		builder.AddRefDelta(builder.AddObject(object.TypeBlob, content), gittest.EncodeDelta(len(content), 1, "!"))
		if number%100 == 0 {
			expected = append(expected, gittest.NewBlob(append(content, '!')))
		}
	}
	gittest.RequireObjects(t, pushLargePack(t, newStore(t, object.SHA1), builder.Encode()), expected)
}

func TestIndexLargePack_doesNotAttributeFailuresToThePack(t *testing.T) {
	var builder gittest.PackBuilder
	builder.AddObject(object.TypeBlob, []byte("content"))
	data, store := builder.Encode(), newStore(t, object.SHA1)
	failure := errors.New("connection lost")
	for length := range len(data) + 1 {
		stream := io.MultiReader(bytes.NewReader(data[:length]), iotest.ErrReader(failure))
		err := ingest.IndexLargePack(t.Context(), store, stream, pack.Bytes(data), io.Discard)
		require.ErrorIs(t, err, failure)
		require.NotErrorIs(t, err, pack.ErrInvalid)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, ingest.IndexLargePack(ctx, store, bytes.NewReader(data), pack.Bytes(data), io.Discard), context.Canceled)
}

// BenchmarkIndexSmallPack indexes thin pushes of one commit that edits three of 3,000 files.
func BenchmarkIndexSmallPack(b *testing.B) {
	const pushCount = 54
	repository := gittest.NewRepository(b, object.SHA1)
	repository.AddCommits(1, 15_000, 3000)
	stores := []*odb.Store{gittest.PushPack(b, newStore(b, object.SHA1), repository.CreatePack("main"))}
	var packs [][]byte
	for number := range pushCount {
		repository.AddCommits(1, 3, 3000)
		packs = append(packs, repository.CreatePack("main ^main~1", "--thin", "--delta-base-offset"))
		stores = append(stores, gittest.PushPack(b, stores[number], packs[number]))
	}
	b.ReportAllocs()
	for number := 0; b.Loop(); number = (number + 1) % pushCount {
		_, _, err := ingest.IndexSmallPack(b.Context(), stores[number], packs[number])
		require.NoError(b, err)
	}
}
