package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"gitfleet/internal/worker/layer"
)

const (
	// A group ends with a part whose hash selects that, on average after meanGroupParts, or with a part of as many blocks.
	meanGroupParts  = 16
	maxCachedBlocks = 4096
)

// layerRecord is a backupapi.ExportResponse with each part and extent replaced by blocks.
type layerRecord struct {
	Totals   layer.Totals
	RefParts []block
	Packs    []*storedPart
	// Groups is that of storedLayer.
	Groups []block
}

func (r *layerRecord) listBlocks() []block {
	blocks := slices.Concat(r.Groups, r.RefParts)
	for _, stored := range r.Packs {
		blocks = append(blocks, stored.listBlocks()...)
	}
	return blocks
}

// recordCache reads layers, and keeps their recent blocks, which successive versions have in common.
type recordCache struct {
	source   rangeReader
	contents *lru.Cache[block, []byte]
}

func newRecordCache(source rangeReader) *recordCache {
	contents, _ := lru.New[block, []byte](maxCachedBlocks) // Fails only for a size below 1.
	return &recordCache{source: source, contents: contents}
}

func (c *recordCache) readBlock(ctx context.Context, b block) ([]byte, error) {
	if content, found := c.contents.Get(b); found {
		return content, nil
	}
	content, err := readBlock(ctx, c.source, b)
	if err == nil {
		c.contents.Add(b, content)
	}
	return content, err
}

func (c *recordCache) readRecord(ctx context.Context, encodedEntry []byte) (*layerRecord, error) {
	if len(encodedEntry) == 0 {
		return nil, fmt.Errorf("%w: its table lacks a layer", errDamaged)
	}
	entry, err := decodeValue[layerEntry](encodedEntry, nil)
	if err != nil {
		return nil, err
	}
	stored, err := decodeValue[storedLayer](c.readBlock(ctx, entry.Record))
	if err != nil {
		return nil, err
	}
	var parts partGroup
	for _, b := range stored.Groups {
		group, err := decodeValue[partGroup](c.readBlock(ctx, b))
		if err != nil {
			return nil, err
		}
		parts = append(parts, *group...)
	}
	record := &layerRecord{Totals: stored.Totals, Groups: stored.Groups}
	for _, part := range append(parts, stored.LastGroup...) {
		if part.Size == 0 {
			record.RefParts = append(record.RefParts, part.Part)
		} else {
			record.Packs = append(record.Packs, part)
		}
	}
	return record, nil
}

// writeRecord sets record.Groups, and returns the block of layerEntry.Record.
func (c *recordCache) writeRecord(record *layerRecord, storeBlock func([]byte) (block, error)) (block, error) {
	var err error
	storeAndCache := func(content []byte) block {
		stored, storeErr := storeBlock(content)
		c.contents.Add(stored, content)
		err = cmp.Or(err, storeErr)
		return stored
	}
	var parts, group partGroup
	for _, part := range record.RefParts {
		parts = append(parts, &storedPart{Part: part})
	}
	for _, part := range append(parts, record.Packs...) {
		group = append(group, part)
		if part.Part.Hash[0]%meanGroupParts == 0 || len(part.Data) >= meanGroupParts {
			record.Groups, group = append(record.Groups, storeAndCache(encodeValue(group))), nil
		}
	}
	stored := storeAndCache(encodeValue(&storedLayer{Totals: record.Totals, Groups: record.Groups, LastGroup: group}))
	return stored, err
}
