package backupapi

import (
	"crypto/sha256"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/worker/layer"
)

// meanRefsPerPart is the mean distance between the names that end a part. Because names choose the
// boundaries, adding or changing a ref changes one part.
const meanRefsPerPart = 32

// SplitLayer returns the fields of ExportResponse with those names.
func SplitLayer(exported *layer.Layer, knownHashes []Hash) (refParts, packs []Part) {
	isKnown := make(map[Hash]bool, len(knownHashes))
	for _, hash := range knownHashes {
		isKnown[hash] = true
	}
	newPart := func(value msgp.MarshalSizer) Part {
		data := layer.Encode(value)
		part := Part{Hash: sha256.Sum256(data)}
		if !isKnown[part.Hash] {
			part.Data = data
		}
		return part
	}
	refs, start := layer.MergeRefEntries(exported), 0
	for index := range refs {
		if index == len(refs)-1 || xxhash.Sum64String(refs[index].Ref.Name)%meanRefsPerPart == 0 {
			refParts = append(refParts, newPart(&layer.Contents{Refs: refs[start : index+1]}))
			start = index + 1
		}
	}
	for _, stored := range exported.Packs {
		packs = append(packs, newPart(stored))
	}
	return refParts, packs
}
