package odb_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/support/propertytest"
)

// findByScan is the specification of Store.Find.
func findByScan(store *odb.Store, id object.ID) (odb.Location, bool) {
	for packIndex, stored := range store.ListPacks() {
		position, found := stored.Index.Find(id)
		if location := (odb.Location{Pack: packIndex, Position: position}); found && store.IsVisible(location) {
			return location, true
		}
	}
	return odb.Location{}, false
}

func TestStore_Find_isUnaffectedByRelatedStores(t *testing.T) {
	const objectCount = 5
	var packs []*odb.Pack
	ids := make([]object.ID, objectCount)
	for first := range objectCount {
		var builder gittest.PackBuilder
		for _, number := range []int{first, (first + 1) % objectCount} {
			ids[number] = builder.AddObject(object.TypeBlob, fmt.Append(nil, number))
		}
		packs = append(packs, gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 0), builder.Encode()).ListPacks()[0])
	}
	propertytest.Check(t, func(t *rapid.T) {
		stores := []*odb.Store{odb.NewStore(object.SHA1, nil, nil)}
		drawStore := func(t *rapid.T) *odb.Store { return stores[rapid.IntRange(0, len(stores)-1).Draw(t, "store")] }
		t.Repeat(map[string]func(*rapid.T){
			"add pack": func(t *rapid.T) {
				stores = slices.Insert(stores, 0, drawStore(t).WithPack(packs[rapid.IntRange(0, objectCount-1).Draw(t, "pack")]))
			},
			"hide pack": func(t *rapid.T) {
				hidden := rapid.IntRange(0, 3).Draw(t, "hidden")
				stores = slices.Insert(stores, 0, drawStore(t).WithVisibility(func(location odb.Location) bool { return location.Pack != hidden }))
			},
			"find": func(t *rapid.T) {
				store := drawStore(t)
				for _, id := range ids {
					expected, isExpected := findByScan(store, id)
					actual, found := store.Find(id)
					require.Equal(t, isExpected, found)
					require.Equal(t, expected, actual)
				}
			},
		})
	})
}
