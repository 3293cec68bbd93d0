package packstream

import (
	"crypto/sha256"
	"encoding/binary"
	"io"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
)

// Offerer is implemented by a writer whose receiver may have cached a pack.
type Offerer interface {
	// AcceptsOffers reports whether to call OfferPack.
	AcceptsOffers() bool
	// OfferPack precedes the size bytes that name identifies. It reports whether to omit them.
	OfferPack(name [sha256.Size]byte, size int64) (isCached bool, err error)
}

// offerPack reports whether the receiver of w has the bytes that Send would write.
func (s *Stream) offerPack(w io.Writer, sideBand bool) (isCached bool, err error) {
	offerer, isOfferer := w.(Offerer)
	if !isOfferer || s.prefixLength == 0 || s.size <= bufferBytes || !offerer.AcceptsOffers() {
		return false, nil
	}
	name, isShared := namePack(s.plan, sideBand)
	if !isShared {
		return false, nil
	}
	return offerer.OfferPack(name, s.Size(sideBand))
}

// namePack identifies the bytes of a valid plan on every node, because no extent id is reused. isShared is false if no other plan can have them.
func namePack(plan *model.Plan, sideBand bool) (name [sha256.Size]byte, isShared bool) {
	digest := sha256.New()
	record := binary.BigEndian.AppendUint32([]byte{byte(plan.Format), 0}, plan.ObjectCount)
	if sideBand {
		record[1] = 1
	}
	digest.Write(record)
	for index := range plan.Segments {
		segment := &plan.Segments[index]
		record = binary.AppendUvarint(record[:0], uint64(len(segment.Inline)))
		if !isInline(segment) {
			extent := &plan.Extents[segment.ExtentIndex]
			if chunkcache.IsOneOff(extent.ID) {
				return name, false
			}
			record = append(append(record, extent.ID[:]...), extent.Repo[:]...)
			record = binary.AppendUvarint(binary.AppendUvarint(record, uint64(segment.Offset)), uint64(segment.Length))
		} else if len(segment.Inline) == 0 {
			continue
		}
		digest.Write(record)
		digest.Write(segment.Inline)
	}
	return [sha256.Size]byte(digest.Sum(nil)), true
}
