package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/visibility"
)

// errFoundHidden ends an attempt whose outcome may depend on a hidden object.
var errFoundHidden = errors.New("a lookup found a hidden object")

// checkPack indexes and checks the pack of input against the visible objects of store. It passes
// the index, which is valid only during that call, to useIndex.
//
// In a restricted store, it first lets lookups find hidden objects and then proves that none did.
// Otherwise it starts again without them, so no verdict or message depends on a hidden object.
func checkPack(ctx context.Context, store *odb.Store, input packInput, useIndex func(*pack.Index) error) error {
	if store.GetRestriction() == nil {
		return input.buildIndex(ctx, store, useIndex)
	}
	objects := visibility.NewChecker(ctx, store)
	recording, recorder := objects.RecordLookups()
	requireVisible := func(pushed *odb.Pack) error {
		if hasFoundHidden, err := recorder.HasFoundHidden(pushed); !hasFoundHidden || err != nil {
			return err
		}
		return errFoundHidden
	}
	stream := &io.LimitedReader{R: input.stream, N: math.MaxInt64}
	input.stream = stream
	err := input.buildIndex(ctx, recording, func(index *pack.Index) error {
		if err := requireVisible(odb.NewPack(index, input.stored)); err != nil {
			return err
		}
		return useIndex(index)
	})
	if errors.Is(err, pack.ErrInvalid) {
		err = cmp.Or(requireVisible(nil), err)
	}
	if !errors.Is(err, errFoundHidden) {
		return err
	}
	if store, err = objects.HideObjects(); err != nil {
		return err
	}
	input.stream = io.MultiReader(io.NewSectionReader(input.stored, 0, math.MaxInt64-stream.N), stream)
	return input.buildIndex(ctx, store, useIndex)
}
