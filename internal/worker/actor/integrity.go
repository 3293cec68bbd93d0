package actor

import (
	"bytes"
	"context"
	"runtime"
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
)

// checkStore fails, and evicts the actor, unless the store of v has exactly the packs of its layers.
// A rewrite reads packs by their index in the store, and retires them by their index in the own layer.
func (h *Host) checkStore(id model.RepoID, v *version) error {
	packs, inheritedCount := v.store.ListPacks(), len(v.inherited.packs)
	if len(packs) >= inheritedCount && slices.EqualFunc(packs[inheritedCount:], v.own.Packs, isSamePack) {
		return nil
	}
	h.resident.removeActor(id)
	return status.Errorf(status.Inconsistent, "the %d cached packs of seq %d differ from its %d inherited and %d own packs", len(packs), v.own.Seq, inheritedCount, len(v.own.Packs))
}

// checkSize fails with status.Corrupt, and evicts the actor, if the own packs of v are smaller than the sizeBytes
// of the catalog, which does not depend on the database. A larger layer has lost nothing.
func (h *Host) checkSize(id model.RepoID, v *version, sizeBytes int64) error {
	if size := sumPackSizes(v.own); size < sizeBytes {
		h.resident.removeActor(id)
		return status.Errorf(status.Corrupt, "the packs of repository %s at seq %d have %d bytes, expected %d", id, v.own.Seq, size, sizeBytes)
	}
	return nil
}

func sumPackSizes(own *layer.Layer) (size int64) {
	for _, stored := range own.Packs {
		size += stored.GetSize()
	}
	return size
}

func isSamePack(opened *odb.Pack, stored *layer.Pack) bool {
	if reader, isExtent := opened.Data.(*extentReader); isExtent {
		return !stored.IsInline() && reader.extent.ID == stored.DataExtent.ID
	}
	data, _ := opened.Data.(pack.Bytes)
	return stored.IsInline() && bytes.Equal(data, stored.Data)
}

// checkRewrite fails unless isComplete accepts the store that consists of lineage, the own packs
// of committed before firstPack, and rewritten, which may be nil.
func (h *Host) checkRewrite(ctx context.Context, committed *version, lineage model.Lineage, firstPack int, rewritten *layer.Pack, isComplete func(*odb.Store) (bool, error)) error {
	inherited, err := h.loadInheritance(ctx, committed.inherited.format, lineage)
	if err != nil {
		return err
	}
	firstOwnPack := len(committed.inherited.packs)
	result := h.newStore(inherited, committed.store.ListPacks()[firstOwnPack:max(firstOwnPack, firstPack)]).WithAccount(budget.FromContext(ctx))
	if rewritten != nil {
		// Another worker may repeat this call, and write the same extent ids with another index key.
		opened, err := h.openUncachedPack(ctx, rewritten)
		if err != nil {
			return err
		}
		result = result.WithPack(opened)
	}
	defer runtime.KeepAlive(result)
	if isAccepted, err := isComplete(result); isAccepted || err != nil {
		return err
	}
	return status.Errorf(status.Inconsistent, "the rewrite of seq %d from pack %d lacks a required object", committed.own.Seq, firstPack)
}
