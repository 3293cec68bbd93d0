package ingest_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/support/budget"
)

func encodeCommit(tree object.ID, parents ...object.ID) []byte {
	content := fmt.Appendf(nil, "tree %s\n", tree)
	for _, parent := range parents {
		content = fmt.Appendf(content, "parent %s\n", parent)
	}
	return append(content, "author A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\nMessage\n"...)
}

func encodeTree(mode object.Mode, name string, id object.ID) []byte {
	return object.AppendTreeEntry(nil, mode, []byte(name), id)
}

func requireRejection(t *testing.T, store *odb.Store, data []byte, reason string) {
	t.Helper()
	_, _, err := ingest.IndexSmallPack(t.Context(), store, data)
	require.ErrorIs(t, err, pack.ErrInvalid)
	firstLine, _, _ := strings.Cut(err.Error(), "\n")
	require.Contains(t, firstLine, reason)
}

func TestIndexSmallPack_rejectsInvalidObjectsAndLinks(t *testing.T) {
	var stored gittest.PackBuilder
	blob := stored.AddObject(object.TypeBlob, []byte("stored"))
	treeContent := encodeTree(object.ModeFile, "a", blob)
	tree := stored.AddObject(object.TypeTree, treeContent)
	store := gittest.PushPack(t, newStore(t, object.SHA1), stored.Encode())
	absent := gittest.ComputeID(object.TypeBlob, []byte("absent"))

	type builder = gittest.PackBuilder
	extendTree := func(entry []byte) func(*builder) {
		return func(b *builder) { b.AddRefDelta(tree, gittest.EncodeDelta(len(treeContent), 1, string(entry))) }
	}
	addObject := func(objectType object.Type, content []byte) func(*builder) {
		return func(b *builder) { b.AddObject(objectType, content) }
	}
	for reason, addEntries := range map[string]func(*builder){
		"missing necessary objects: blob":   extendTree(encodeTree(object.ModeFile, "b", absent)),
		"missing necessary objects: tree":   addObject(object.TypeCommit, encodeCommit(absent)),
		"missing necessary objects: commit": addObject(object.TypeCommit, encodeCommit(tree, absent)),
		"missing necessary objects: tag":    addObject(object.TypeTag, fmt.Appendf(nil, "object %s\ntype tag\ntag v1\n\n", absent)),
		"commit " + blob.String():           addObject(object.TypeCommit, encodeCommit(tree, blob)),
		"a link expects a tree":             extendTree(encodeTree(object.ModeTree, "b", blob)),
		"is a duplicate":                    extendTree(treeContent),
		"is not allowed":                    addObject(object.TypeTree, encodeTree(object.ModeTree, ".git", tree)),
		"tree header is missing":            addObject(object.TypeCommit, []byte("text\n")),
		"tree or tag size":                  addObject(object.TypeTree, make([]byte, pack.MaxMetadataBytes+1)),
		"delta base " + absent.String():     func(b *builder) { b.AddRefDelta(absent, gittest.EncodeDelta(6, 0, "absent")) },
		"expects a base of 5 bytes":         func(b *builder) { b.AddRefDelta(blob, gittest.EncodeDelta(5, 1, "x")) },
		"object size in bytes":              func(b *builder) { b.AddRefDelta(blob, gittest.EncodeDelta(1<<23, 1<<10, "x")) },
		"has no base at offset":             func(b *builder) { b.AddOffsetDelta(gittest.EncodeDelta(1, 1, "x")) },
		"appears twice": func(b *builder) {
			b.AddRefDelta(b.AddObject(object.TypeBlob, []byte("x")), gittest.EncodeDelta(1, 0, "x"))
		},
		"delta depth": func(b *builder) {
			b.AddObject(object.TypeBlob, []byte("first"))
			for number := range pack.MaxDeltaDepth + 1 {
				b.AddOffsetDelta(gittest.EncodeDelta(5, 0, fmt.Sprintf("%05d", number)))
			}
		},
	} {
		t.Run(reason, func(t *testing.T) {
			var pushed builder
			addEntries(&pushed)
			requireRejection(t, store, pushed.Encode(), reason)
		})
	}
}

func TestIndexSmallPack_acceptsAbsentSubmoduleCommit(t *testing.T) {
	var builder gittest.PackBuilder
	tree := builder.AddObject(object.TypeTree, encodeTree(object.ModeSubmodule, "module", gittest.ComputeID(object.TypeCommit, nil)))
	_, found := gittest.PushPack(t, newStore(t, object.SHA1), builder.Encode()).Find(tree)
	require.True(t, found)
}

func TestIndexSmallPack_treatsHiddenObjectsAsAbsent(t *testing.T) {
	var stored, linking, thin, child gittest.PackBuilder
	blob := stored.AddObject(object.TypeBlob, []byte("solution"))
	commit := stored.AddObject(object.TypeCommit, encodeCommit(stored.AddObject(object.TypeTree, nil)))
	store := gittest.PushPack(t, newStore(t, object.SHA1), stored.Encode()).
		WithVisibility(func(location odb.Location) bool { return location.Pack > 0 })

	linking.AddObject(object.TypeTree, encodeTree(object.ModeFile, "a", blob))
	thin.AddRefDelta(blob, gittest.EncodeDelta(8, 1, "!"))
	child.AddObject(object.TypeCommit, encodeCommit(child.AddObject(object.TypeTree, nil), commit))
	for _, builder := range []gittest.PackBuilder{linking, thin, child} {
		requireRejection(t, store, builder.Encode(), "missing necessary objects")
		gittest.PushPack(t, gittest.PushPack(t, store, stored.Encode()), builder.Encode())
	}
}

func encodeSamplePack() []byte {
	var builder gittest.PackBuilder
	blob := builder.AddObject(object.TypeBlob, []byte("content"))
	builder.AddOffsetDelta(gittest.EncodeDelta(7, 2, "a"))
	builder.AddRefDelta(blob, gittest.EncodeDelta(7, 1, "b"))
	tree := builder.AddObject(object.TypeTree, encodeTree(object.ModeFile, "file", blob))
	builder.AddObject(object.TypeCommit, encodeCommit(tree, builder.AddObject(object.TypeCommit, encodeCommit(tree))))
	return builder.Encode()
}

func TestIndexSmallPack_rejectsDamagedPacks(t *testing.T) {
	data, store := encodeSamplePack(), newStore(t, object.SHA1)
	for offset := range data {
		requireRejection(t, store, data[:offset], "invalid pack")
		damaged := bytes.Clone(data)
		damaged[offset] ^= 1 << (offset % 8)
		requireRejection(t, store, damaged, "invalid pack")
	}
	requireRejection(t, store, append(data, 0), "data follows the checksum")
}

func TestIndexSmallPack_rejectsBombs(t *testing.T) {
	store := newStore(t, object.SHA1)
	requireRejection(t, store, gittest.EncodeDeltaBomb(make([]byte, 1<<20)), "inflated size in bytes")
	requireRejection(t, store, pack.AppendHeader(nil, pack.MaxObjectCount+1), "object count")
	requireRejection(t, store, pack.AppendHeader(nil, pack.MaxObjectCount), "truncated")
}

// FuzzIndexSmallPack checks that a pack is either rejected or yields objects that match their ids.
func FuzzIndexSmallPack(f *testing.F) {
	sample, store := encodeSamplePack(), newStore(f, object.SHA1)
	f.Add(sample[:len(sample)-object.SHA1.Size()])
	f.Fuzz(func(t *testing.T, entries []byte) {
		data := pack.AppendChecksum(bytes.Clone(entries), object.SHA1)
		index, _, err := ingest.IndexSmallPack(t.Context(), limitStore(t, store), data)
		if errors.Is(err, pack.ErrInvalid) || errors.Is(err, budget.ErrOverLimit) {
			return
		}
		require.NoError(t, err)
		accepted := gittest.OpenPack(t, index, data)
		uncached := odb.NewStore(object.SHA1, odb.NewCache(0, ""), []*odb.Pack{accepted})
		for position := range accepted.Index.Len() {
			id := accepted.Index.GetID(position)
			objectType, content, err := uncached.ReadObject(id)
			require.NoError(t, err)
			require.Equal(t, id, gittest.ComputeID(objectType, content))
		}
	})
}
