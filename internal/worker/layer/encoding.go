package layer

import (
	"bytes"
	"fmt"

	"github.com/tinylib/msgp/msgp"
)

// FormatVersion is the first byte of every value that Encode produces.
const FormatVersion = 1

// maxSlabBytes ends a group of packs that share one allocation.
const maxSlabBytes = 128 << 10

// Encode returns FormatVersion followed by value.
func Encode(value msgp.MarshalSizer) []byte {
	buffer := append(make([]byte, 0, 1+value.Msgsize()), FormatVersion)
	encoded, _ := value.MarshalMsg(buffer) // Only interface and extension fields can fail.
	if effect, isEffect := value.(*Effect); isEffect && (len(effect.Attributions) > 0 || effect.TimeError != 0) {
		if encoded, _ = effect.Attributions.MarshalMsg(encoded); effect.TimeError != 0 {
			encoded = msgp.AppendInt64(encoded, effect.TimeError)
		}
	}
	return encoded
}

// Decode reverses Encode. The Data and Index of each pack in value alias data; see CopyPacks.
func Decode(data []byte, value msgp.Unmarshaler) error {
	if len(data) == 0 || data[0] != FormatVersion {
		return fmt.Errorf("decode %T: the value has format version %v, expected %d", value, data[:min(1, len(data))], FormatVersion)
	}
	rest, err := value.UnmarshalMsg(data[1:])
	if effect, isEffect := value.(*Effect); isEffect && err == nil && len(rest) > 0 {
		if rest, err = effect.Attributions.UnmarshalMsg(rest); err == nil && len(rest) > 0 {
			effect.TimeError, _, err = msgp.ReadInt64Bytes(rest)
		}
	}
	if err != nil {
		return fmt.Errorf("decode %T: %w", value, err)
	}
	return nil
}

// DecodeEffects decodes a list of effects, which do not alias encoded.
func DecodeEffects(encoded [][]byte) ([]Effect, error) {
	effects, err := DecodeEffectsInPlace(encoded)
	for index := range effects {
		CopyPacks(effects[index].AddedPacks)
	}
	return effects, err
}

// DecodeEffectsInPlace decodes a list of effects, whose packs alias encoded.
func DecodeEffectsInPlace(encoded [][]byte) ([]Effect, error) {
	effects := make([]Effect, len(encoded))
	for index := range encoded {
		if err := Decode(encoded[index], &effects[index]); err != nil {
			return nil, err
		}
	}
	return effects, nil
}

// CopyPacks replaces each element of packs with a copy that aliases no encoded data. Consecutive
// inline packs share allocations, which keeps the heap of a worker with many actors cheap to
// collect. Compaction retires them together, so none keeps the memory of a retired one reachable.
func CopyPacks(packs []*Pack) {
	for len(packs) > 0 {
		count, size := 1, packs[0].GetInlineBytes()
		for ; count < len(packs) && size < maxSlabBytes && packs[0].IsInline() && packs[count].IsInline(); count++ {
			size += packs[count].GetInlineBytes()
		}
		copyToSlab(packs[:count])
		packs = packs[count:]
	}
}

func copyToSlab(packs []*Pack) {
	parts := make([][]byte, 0, 128)
	for _, pack := range packs {
		parts = append(parts, pack.Index, pack.Data)
	}
	slab, copies := bytes.Join(parts, nil), make([]Pack, len(packs))
	takeBytes := func(size int) (taken []byte) {
		if size > 0 {
			taken, slab = slab[:size:size], slab[size:]
		}
		return taken
	}
	for index, pack := range packs {
		copied := &copies[index]
		*copied, packs[index] = *pack, copied
		copied.Index, copied.Data = takeBytes(len(pack.Index)), takeBytes(len(pack.Data))
	}
}
