package actor

import (
	"context"
	"slices"
	"strings"

	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/layer"
)

// keptTagBytes approximates the copies of a tag's ref that selecting and encoding it makes, without its name.
const keptTagBytes = 1 << 10

// keptTags is what a restricted fork stores in order to keep the tags of its history.
type keptTags struct {
	changes []layer.RefChange
	// list and listPack are nil unless a tag is annotated. The fork refers to its parent's tag
	// objects through that blob, which takes 20 bytes for a tag where a copy would take 600.
	list     *object.ID
	listPack *layer.Pack
}

// selectTags returns the tags of v that peel to commit or an ancestor and that can exist beside the ref start.
func (v *version) selectTags(ctx context.Context, commit odb.Location, start string) (kept keptTags, err error) {
	var candidates []model.Ref
	for ref := range v.refs.Iterate(protocol.TagPrefix) {
		if err := budget.FromContext(ctx).Charge(keptTagBytes + 4*int64(len(ref.Name))); err != nil {
			return kept, err
		}
		candidates = append(candidates, ref)
	}
	candidates = slices.DeleteFunc(candidates, func(ref model.Ref) bool {
		return strings.HasPrefix(ref.Name+"/", start+"/") || strings.HasPrefix(start, ref.Name+"/")
	})
	selected, list, err := visibility.NewChecker(ctx, v.store).SelectTags(candidates, commit)
	for _, ref := range selected {
		kept.changes = append(kept.changes, layer.RefChange{Entry: layer.RefEntry{Ref: ref}})
	}
	if err == nil {
		err = kept.storeList(ctx, v.store, list)
	}
	return kept, err
}

// storeList sets k.list and k.listPack unless list is empty.
func (k *keptTags) storeList(ctx context.Context, store *odb.Store, list []byte) error {
	if len(list) == 0 {
		return nil
	}
	format := store.GetFormat()
	id, err := format.ComputeID(object.TypeBlob, list)
	if err != nil {
		return err
	}
	k.list = &id
	k.listPack = &layer.Pack{Data: pack.AppendChecksum(pack.AppendObject(pack.AppendHeader(nil, 1), object.TypeBlob, list), format)}
	k.listPack.Index, _, err = ingest.IndexSmallPack(ctx, odb.NewStore(format, store.GetCache(), nil).WithAccount(store.GetAccount()), k.listPack.Data)
	return err
}
