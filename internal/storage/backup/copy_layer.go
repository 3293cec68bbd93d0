package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"

	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
)

// layerCopier copies a layer. Its maps hold the parts that are stored already, also those of
// failed attempts on the same repository, so each attempt has less to copy than the last.
type layerCopier struct {
	*creation
	refParts, groups map[backupapi.Hash]block
	packs            map[backupapi.Hash]*storedPart
}

func (c *creation) newLayerCopier() *layerCopier {
	return &layerCopier{creation: c, refParts: map[backupapi.Hash]block{}, groups: map[backupapi.Hash]block{}, packs: map[backupapi.Hash]*storedPart{}}
}

func isNotFound(err error) bool { return client.GetCode(err) == client.CodeNotFound }

// copyRepository returns a record all of whose layers are in the backup, or nil if the repository has been
// deleted. A record names immutable layers, so the copy is consistent. If the cluster has dropped one
// of them or of their packs meanwhile, the next attempt takes the current record.
func (c *creation) copyRepository(ctx context.Context, listed *model.Repository) (repository *model.Repository, err error) {
	isUnchanged := true
	for _, layerID := range listLayers(listed) {
		isStored, err := c.reuseLayer(layerID)
		if err != nil {
			return nil, err
		}
		isUnchanged = isUnchanged && isStored
	}
	if isUnchanged {
		return listed, nil
	}
	err = repeatWhile(ctx, func(err error) bool { return isTransient(err) || isNotFound(err) }, func() error {
		repository, err = c.copyCurrentVersion(ctx, listed)
		return err
	})
	if isTransient(err) {
		// An outage may have ended since the last attempt, so only a failure between two successful listings omits the repository.
		if err = c.checkOutage(ctx); err == nil {
			repository, err = c.copyCurrentVersion(ctx, listed)
		}
	}
	if isClusterError(err) {
		err = cmp.Or(c.checkOutage(ctx), err)
	}
	return repository, err
}

// checkOutage tells an outage from a fault of one repository, because a listing needs every shard. Its error ends the backup.
func (c *creation) checkOutage(ctx context.Context) error {
	_, err := callCluster(ctx, c.cluster, backupapi.ListOperation, &backupapi.ListCall{Limit: 1})
	return errors.Unwrap(err)
}

// reuseLayer reports whether the backup has the layer, after taking it from the base if that is possible.
func (c *creation) reuseLayer(layerID model.LayerID) (bool, error) {
	key := makeLayerKey(layerID)
	if value, err := c.layers.getValue(key); value != nil || err != nil {
		return true, err
	}
	value, err := c.baseLayers.getValue(key)
	entry, err := decodeValue[layerEntry](value, err)
	if entry == nil || slices.ContainsFunc(entry.Ranges, func(used byteRange) bool { return c.getBundleSize(used.Bundle) == 0 }) {
		return false, err
	}
	return true, c.layers.putValue(key, value)
}

func (c *creation) copyCurrentVersion(ctx context.Context, listed *model.Repository) (*model.Repository, error) {
	exported, err := c.copyLayer(ctx, &backupapi.ExportCall{LayerID: listed.State.GetLayerID(), Name: listed.Name})
	if exported == nil && isNotFound(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, layerID := range exported.Repository.State.Lineage.ListLayerIDs() {
		if err := c.copyInheritedLayer(ctx, layerID); err != nil {
			return nil, err
		}
	}
	return new(exported.Repository), nil // A pointer into exported would keep its packs in memory.
}

func (c *creation) copyInheritedLayer(ctx context.Context, layerID model.LayerID) error {
	if isStored, err := c.reuseLayer(layerID); isStored || err != nil {
		return err
	}
	defer c.layerLocks.lock(layerID)()
	if isStored, err := c.reuseLayer(layerID); isStored || err != nil {
		return err
	}
	_, err := c.copyLayer(ctx, &backupapi.ExportCall{LayerID: layerID})
	return err
}

// copyLayer also returns the response with an error that follows it. The versions of a repository are
// exported concurrently but stored one at a time, so that each finds the blocks of the others.
func (c *creation) copyLayer(ctx context.Context, call *backupapi.ExportCall) (*backupapi.ExportResponse, error) {
	copier := c.newLayerCopier()
	exported, err := copier.exportLayer(ctx, call)
	if err != nil || exported.LayerID.Seq == 0 {
		return exported, err
	}
	id := exported.LayerID.Repo
	defer c.repositoryLocks.lock(id)()
	if unfinished, found := c.unfinishedPacks.LoadAndDelete(id); found {
		for hash, stored := range unfinished.(map[backupapi.Hash]*storedPart) {
			copier.addPack(hash, stored)
		}
	}
	err = copier.loadNeighbors(ctx, c.layers, exported.LayerID)
	if err == nil {
		err = copier.storeLayer(ctx, exported)
	}
	if err != nil && len(copier.packs) > 0 {
		c.unfinishedPacks.Store(id, copier.packs)
	}
	return exported, err
}

// callUnlessFailing fails at once if maxAttempts calls on subject, a repository or an extent, have been
// unavailable. Otherwise each fork of a broken baseline would wait for the same timeouts. The last of
// those calls lies between two successful listings, so the failures during an outage do not suffice.
func (c *creation) callUnlessFailing(ctx context.Context, subject any, operation string, request msgp.Marshaler) ([]byte, error) {
	value, _ := c.failedCalls.Load(subject)
	failures, _ := value.([]error)
	if len(failures) >= maxAttempts {
		return nil, clusterError{&client.Error{Message: failures[0].Error()}}
	}
	isLastCall := len(failures) == maxAttempts-1
	if isLastCall {
		if err := c.checkOutage(ctx); err != nil {
			return nil, err
		}
	}
	response, err := callCluster(ctx, c.cluster, operation, request)
	if isTransient(err) && ctx.Err() == nil && client.GetCode(err) != string(status.Overloaded) {
		if isLastCall {
			if err := c.checkOutage(ctx); err != nil {
				return nil, err
			}
		}
		c.failedCalls.Store(subject, append(slices.Clip(failures), err))
	}
	return response, err
}

// loadNeighbors learns the parts of the stored versions next to snapshot. A part exists in consecutive
// versions, so no other version has one in common with snapshot that these lack.
func (c *layerCopier) loadNeighbors(ctx context.Context, layers scratchTable, layerID model.LayerID) error {
	values, err := layers.selectPrefix(string(layerID.Repo[:])).listNeighbors(makeLayerKey(layerID)[len(layerID.Repo):])
	for _, value := range values {
		record, err := c.records.readRecord(ctx, value)
		if errors.Is(err, errDamaged) {
			continue
		} else if err != nil {
			return err
		}
		for _, part := range slices.DeleteFunc(record.RefParts, c.needsCopy) {
			c.refParts[part.Hash] = part
		}
		for _, group := range slices.DeleteFunc(record.Groups, c.needsCopy) {
			c.groups[group.Hash] = group
		}
		for _, stored := range record.Packs {
			c.addPack(stored.Part.Hash, stored)
		}
	}
	return err
}

func (c *layerCopier) addPack(hash backupapi.Hash, stored *storedPart) {
	if !c.isPackComplete(c.packs[hash]) {
		c.packs[hash] = stored
	}
}

func (c *layerCopier) isPartStored(part backupapi.Part) bool {
	_, isRefPart := c.refParts[part.Hash]
	return isRefPart || c.isPackComplete(c.packs[part.Hash])
}

func (c *layerCopier) isPackComplete(stored *storedPart) bool {
	return stored != nil && !slices.ContainsFunc(stored.listBlocks(), c.needsCopy)
}

func (c *layerCopier) exportLayer(ctx context.Context, call *backupapi.ExportCall) (*backupapi.ExportResponse, error) {
	if err := cmp.Or(c.loadNeighbors(ctx, c.layers, call.LayerID), c.loadNeighbors(ctx, c.baseLayers, call.LayerID)); err != nil {
		return nil, err
	}
	for hash := range c.refParts {
		call.KnownHashes = append(call.KnownHashes, hash)
	}
	for hash, stored := range c.packs {
		if c.isPackComplete(stored) {
			call.KnownHashes = append(call.KnownHashes, hash)
		}
	}
	return decodeValue[backupapi.ExportResponse](c.callUnlessFailing(ctx, call.LayerID.Repo, backupapi.ExportOperation, call))
}

// storeParts stores the new parts, and returns their blocks.
func (c *layerCopier) storeParts(parts []backupapi.Part) (map[backupapi.Hash]block, error) {
	var contents [][]byte
	for _, part := range parts {
		if c.isPartStored(part) {
			continue
		}
		if sha256.Sum256(part.Data) != part.Hash {
			return nil, clusterError{errors.New("a part of an exported layer does not match its hash")}
		}
		contents = append(contents, part.Data)
	}
	written, err := c.writer.writeBlocks(contents...)
	blocks := make(map[backupapi.Hash]block, len(written))
	for _, b := range written {
		blocks[b.Hash] = b
	}
	return blocks, err
}

func (c *layerCopier) storeLayer(ctx context.Context, exported *backupapi.ExportResponse) error {
	if err := c.storeExtents(ctx, exported.Packs); err != nil {
		return err
	}
	added, err := c.storeParts(slices.Concat(exported.RefParts, exported.Packs))
	if err != nil {
		return err
	}
	record := &layerRecord{Totals: exported.Totals}
	for _, part := range exported.RefParts {
		record.RefParts = append(record.RefParts, cmp.Or(added[part.Hash], c.refParts[part.Hash]))
	}
	for _, part := range exported.Packs {
		stored := c.packs[part.Hash]
		stored.Part = cmp.Or(added[part.Hash], stored.Part)
		record.Packs = append(record.Packs, stored)
	}
	entry := &layerEntry{Name: exported.Repository.Name}
	entry.Record, err = c.records.writeRecord(record, func(content []byte) (block, error) { return c.storeUnlessKnown(c.groups, content) })
	if err != nil {
		return err
	}
	entry.Ranges = listRanges(append(record.listBlocks(), entry.Record))
	return c.layers.putValue(makeLayerKey(exported.LayerID), encodeValue(entry))
}

// storeExtents adds parts to c.packs, with all blocks but Part. It starts with the newest packs, which a compaction replaces first.
func (c *layerCopier) storeExtents(ctx context.Context, parts []backupapi.Part) (err error) {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	for _, part := range slices.Backward(parts) {
		if c.isPartStored(part) {
			continue
		}
		var exported layer.Pack
		if err = layer.Decode(part.Data, &exported); err != nil {
			break
		}
		stored := cmp.Or(c.packs[part.Hash], &storedPart{
			Ordinal: exported.Ordinal, Size: exported.GetSize(), Data: allocateBlocks(exported.DataExtent), Index: allocateBlocks(exported.IndexExtent),
		})
		c.packs[part.Hash] = stored
		c.startExtentCopy(ctx, reads, exported.DataExtent, stored.Data)
		c.startExtentCopy(ctx, reads, exported.IndexExtent, stored.Index)
	}
	return cmp.Or(reads.Wait(), err)
}

func allocateBlocks(extent *model.Extent) []block {
	if extent == nil {
		return nil
	}
	return make([]block, (extent.Size+backupapi.MaxReadBytes-1)/backupapi.MaxReadBytes)
}

// startExtentCopy replaces those of blocks that need a copy.
func (c *layerCopier) startExtentCopy(ctx context.Context, reads *errgroup.Group, extent *model.Extent, blocks []block) {
	for index := range blocks {
		if !c.needsCopy(blocks[index]) {
			continue
		}
		reads.Go(func() error {
			call := &backupapi.ReadCall{Extent: *extent, Offset: int64(index) * backupapi.MaxReadBytes}
			length := min(extent.Size-call.Offset, backupapi.MaxReadBytes)
			if err := c.readSlots.Acquire(ctx, length); err != nil {
				return err
			}
			defer c.readSlots.Release(length)
			data, err := c.callUnlessFailing(ctx, extent.ID, backupapi.ReadOperation, call)
			if err == nil && int64(len(data)) != length {
				err = clusterError{fmt.Errorf("received %d bytes of extent %s, expected %d", len(data), extent.ID, length)}
			}
			if err == nil {
				blocks[index], err = c.storeBlock(data)
			}
			return err
		})
	}
}
