package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"

	"gitfleet/internal/model"
)

// loadBases loads the backup newestID, unless that is empty, and the checkpoints of the interrupted ones after it.
// A full backup loads only the checkpoints of full backups. currentLayers is an empty table.
func (c *creation) loadBases(ctx context.Context, newestID string, checkpoints []string, currentLayers scratchTable) error {
	var names []string
	if newestID != "" && !c.isFull {
		names = append(names, path.Join(manifestDirectory, newestID))
	}
	for _, id := range checkpoints {
		if id > newestID {
			names = append(names, path.Join(checkpointDirectory, id))
		}
	}
	verifier := newVerifier(c.store)
	sizes, err := listBundleSizes(ctx, c.store)
	for _, name := range names {
		if err == nil {
			err = c.loadBase(ctx, name, sizes, verifier)
		}
		if errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) {
			c.reportDamage(err)
			err = nil
		}
	}
	if err != nil || !c.isFull || len(c.reusableBundles) == 0 {
		return err
	}
	if err := c.listCurrentLayers(ctx, currentLayers); err != nil {
		return err
	}
	return c.excludeOutdatedBundles(currentLayers)
}

func (c *creation) reportDamage(err error) {
	c.log("warning: copying data of an earlier backup again: %v", err)
}

// loadBase reads every block of the base, and does not reuse a layer that has a damaged one. Nor does it reuse
// a bundle that is less than half used. Its blocks are copied again, so that it can be deleted.
func (c *creation) loadBase(ctx context.Context, name string, sizes bundleSizes, verifier *verifier) error {
	base, err := readManifest(ctx, c.store, name)
	if err != nil || c.isFull && !base.IsFull {
		return err
	}
	for _, usage := range base.Bundles {
		if err := sizes.checkBundles(usage); err != nil {
			c.reportDamage(err)
		} else if 2*usage.UsedBytes >= usage.Size {
			c.reusableBundles[usage.Bundle] = usage.Size
		}
	}
	var firstDamage sync.Once
	err = verifier.verifyLayers(ctx, base.Layers, func(entry tableEntry, damage error) error {
		if damage == nil {
			return c.baseLayers.putValue(entry.Key, entry.Value)
		}
		firstDamage.Do(func() { c.reportDamage(damage) })
		return nil
	})
	if err != nil {
		return err
	}
	for _, pages := range []table{base.Repositories, base.Layers} {
		if err := pages.visitEntries(ctx, c.store, "", func(tableEntry) error { return nil }); err != nil {
			return err
		}
	}
	for _, page := range slices.Concat(base.Repositories, base.Layers) {
		c.basePages[page.Block.Hash] = page.Block
	}
	return nil
}

// listCurrentLayers stores the key of each layer that a live repository inherits, and under the id of that
// repository the Seq of its last collection.
func (c *creation) listCurrentLayers(ctx context.Context, currentLayers scratchTable) error {
	records, err := openRecordScanner(ctx, c.cluster, "")
	for next := ""; err == nil; {
		var record *model.Repository
		if record, err = records.seekRecord(ctx, next); record == nil {
			break
		}
		next = record.Name + "\x00"
		err = currentLayers.putValue(string(record.State.ID[:]), binary.BigEndian.AppendUint64(nil, record.State.Collected.End))
		for _, layerID := range record.State.Lineage.ListLayerIDs() {
			err = cmp.Or(err, currentLayers.putValue(makeLayerKey(layerID), nil))
		}
	}
	return err
}

// excludeOutdatedBundles keeps a bundle reusable only if the cluster still has all of its content. A secret may
// have been collected or purged since the interruption of a full backup, whose bundles must not have its bytes.
func (c *creation) excludeOutdatedBundles(currentLayers scratchTable) error {
	counter := usageCounter{usedBytes: map[bundleID]int64{}}
	err := c.baseLayers.visitEntries(func(stored tableEntry) error {
		layerID := parseLayerKey(stored.Key)
		inherited, inheritedErr := currentLayers.getValue(stored.Key)
		collectedSeq, collectedErr := currentLayers.getValue(string(layerID.Repo[:]))
		entry, err := decodeValue[layerEntry](stored.Value, cmp.Or(inheritedErr, collectedErr))
		if err == nil && (inherited != nil || collectedSeq != nil && binary.BigEndian.Uint64(collectedSeq) <= layerID.Seq) {
			counter.addRanges(layerID.Repo, entry.Ranges)
		}
		return err
	})
	for _, page := range c.basePages {
		counter.addRanges(model.RepoID{}, listRanges([]block{page}))
	}
	usages := counter.listUsages(c.getBundleSize)
	clear(c.reusableBundles)
	for _, usage := range usages {
		if usage.UsedBytes == usage.Size {
			c.reusableBundles[usage.Bundle] = usage.Size
		}
	}
	return err
}
