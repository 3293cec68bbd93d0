package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/worker/layer"
)

const (
	// A step takes no further pack or ref once it has maxStepBytes.
	maxStepBytes = 512 << 10
	// minFileBytesPerSecond gives a step with files its timeout.
	minFileBytesPerSecond = 256 << 10
)

// layerImporter turns successive versions of a layer into steps, each of which has only differences.
type layerImporter struct {
	*restoration
	id model.ImportID
	// current is the result of the last step. refParts and packs describe the last version.
	current  model.LayerID
	refParts []block
	packs    map[int64]importedPack
	// step has not been sent. file is its pack that has files, or nil.
	step      backupapi.StepCall
	stepBytes int
	file      *storedPart
}

type importedPack struct {
	hash backupapi.Hash
	// fileSeq is the step that added the pack's files, or 0 if it has none.
	fileSeq uint64
}

// importVersion makes the imported layer equal to source, which may be older than the last version:
// a fork can be backed up later than its parent.
func (i *layerImporter) importVersion(ctx context.Context, source model.LayerID, isShared bool) error {
	entry, err := i.plan.layers.getValue(makeLayerKey(source))
	if err != nil {
		return err
	}
	record, err := i.records.readRecord(ctx, entry)
	if err != nil {
		return err
	}
	i.step.Totals, i.step.SizeBytes = record.Totals, 0
	for _, stored := range record.Packs {
		i.step.SizeBytes += stored.Size
	}
	if err := i.addRefChanges(ctx, record.RefParts); err != nil {
		return err
	}
	if err := i.addPackChanges(ctx, record.Packs); err != nil {
		return err
	}
	if isShared {
		i.step.SharedVersion = &source
	}
	return i.sendStep(ctx)
}

// readRefs returns the entries of those parts that are not in excluded.
func (i *layerImporter) readRefs(ctx context.Context, parts, excluded []block) (map[string]layer.RefEntry, error) {
	isExcluded := map[backupapi.Hash]bool{}
	for _, part := range excluded {
		isExcluded[part.Hash] = true
	}
	entries := map[string]layer.RefEntry{}
	parts = slices.DeleteFunc(slices.Clone(parts), func(part block) bool { return isExcluded[part.Hash] })
	return entries, visitBlocks(ctx, i.store, parts, func(content []byte) error {
		var part layer.Contents
		err := layer.Decode(content, &part)
		for _, entry := range part.Refs {
			entries[entry.Ref.Name] = entry
		}
		return err
	})
}

func (i *layerImporter) addRefChanges(ctx context.Context, parts []block) error {
	old, oldErr := i.readRefs(ctx, i.refParts, parts)
	changed, err := i.readRefs(ctx, parts, i.refParts)
	if err := cmp.Or(oldErr, err); err != nil {
		return err
	}
	i.refParts = parts
	for name, entry := range old {
		if replacement, found := changed[name]; !found {
			changed[name] = layer.RefEntry{Ref: model.Ref{Name: name}}
		} else if replacement == entry {
			delete(changed, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		if i.stepBytes >= maxStepBytes {
			if err := i.sendStep(ctx); err != nil {
				return err
			}
		}
		i.step.Refs = append(i.step.Refs, changed[name])
		i.stepBytes += new(changed[name]).Msgsize()
	}
	return nil
}

// addPackChanges gives each step one range of ordinals without an unchanged pack.
func (i *layerImporter) addPackChanges(ctx context.Context, packs []*storedPart) error {
	old, added := i.packs, map[int64]*storedPart{}
	i.packs = map[int64]importedPack{}
	ordinals := slices.Collect(maps.Keys(old))
	var parts []block
	for _, stored := range packs {
		if old[stored.Ordinal].hash == stored.Part.Hash {
			i.packs[stored.Ordinal] = old[stored.Ordinal]
		} else {
			added[stored.Ordinal], parts, ordinals = stored, append(parts, stored.Part), append(ordinals, stored.Ordinal)
		}
	}
	decoded := map[int64]*layer.Pack{}
	err := visitBlocks(ctx, i.store, parts, func(content []byte) error {
		part := new(layer.Pack)
		err := layer.Decode(content, part)
		decoded[part.Ordinal] = part
		return err
	})
	slices.Sort(ordinals)
	followsUnchanged := false
	for _, ordinal := range slices.Compact(ordinals) {
		if _, isUnchanged := i.packs[ordinal]; isUnchanged || err != nil {
			followsUnchanged = true
			continue
		}
		err = i.replacePack(ctx, ordinal, old[ordinal], added[ordinal], decoded[ordinal], followsUnchanged)
		followsUnchanged = false
	}
	return err
}

// replacePack removes the pack at ordinal, if there is one, and adds stored unless that is nil.
func (i *layerImporter) replacePack(ctx context.Context, ordinal int64, old importedPack, stored *storedPart, part *layer.Pack, followsUnchanged bool) error {
	isFile := stored != nil && !part.IsInline() && !part.IsRows()
	isFull := i.file != nil || i.stepBytes >= maxStepBytes || len(i.step.Packs) == backupapi.MaxStepPacks
	hasRange := i.step.Ordinals.Start < i.step.Ordinals.End
	if isFull || isFile && len(i.step.Packs) > 0 || followsUnchanged && hasRange {
		if err := i.sendStep(ctx); err != nil {
			return err
		}
		hasRange = false
	}
	if !hasRange {
		i.step.Ordinals.Start = ordinal
	}
	i.step.Ordinals.End = ordinal + 1
	if old.fileSeq != 0 {
		i.step.RetiredSeqs = append(i.step.RetiredSeqs, old.fileSeq)
	}
	if stored == nil {
		return nil
	}
	imported := backupapi.ImportedPack{Ordinal: ordinal, Data: part.Data, Index: part.Index, IsRows: part.IsRows()}
	state := importedPack{hash: stored.Part.Hash}
	var err error
	if part.IndexExtent != nil {
		imported.IndexFileBytes = part.IndexExtent.Size
	} else {
		err = pack.RenewIndexKey(imported.Index)
	}
	if isFile {
		imported.FileBytes, i.file, state.fileSeq = stored.Size, stored, i.current.Seq+1
	} else if imported.IsRows && err == nil {
		imported.Data, err = readBlock(ctx, i.store, stored.Data[0]) // A row extent is smaller than a block.
	}
	i.step.Packs, i.packs[ordinal] = append(i.step.Packs, imported), state
	i.stepBytes += imported.Msgsize()
	return err
}

func (i *layerImporter) sendStep(ctx context.Context) error {
	step, file := i.step, i.file
	step.Import, step.Seq, step.EffectID = i.id, i.current.Seq+1, rand.Uint64()|1
	i.current.Seq, i.current.EffectID = step.Seq, step.EffectID
	slots, weight := i.loggedBytes, min(int64(i.stepBytes), maxLoggedBytes)
	i.step, i.stepBytes, i.file = backupapi.StepCall{Totals: step.Totals, SizeBytes: step.SizeBytes}, 0, nil
	if file != nil {
		slots, weight = i.fileSlots, 1
	}
	if err := slots.Acquire(ctx, weight); err != nil {
		return err
	}
	defer slots.Release(weight)
	if file != nil {
		return repeatWhile(ctx, isTransient, func() error { return i.sendStepWithFiles(ctx, &step, file) })
	}
	_, err := callWithRetries(ctx, i.cluster, backupapi.StepOperation, &step)
	return err
}

// sendStepWithFiles streams the files from the store. A failure of the store ends the call and its retries.
func (i *layerImporter) sendStepWithFiles(ctx context.Context, step *backupapi.StepCall, file *storedPart) error {
	reading, stopReading := context.WithCancelCause(ctx)
	defer stopReading(nil)
	sending, cancel := context.WithTimeout(reading, callTimeout+time.Duration(file.Size/minFileBytesPerSecond)*time.Second)
	defer cancel()
	index := file.Index
	var indexStart []byte
	if len(index) > 0 {
		var err error
		indexStart, err = readBlock(ctx, i.store, index[0])
		if err := cmp.Or(err, pack.RenewIndexKey(indexStart)); err != nil {
			return err
		}
		index = index[1:]
	}
	_, err := i.cluster.CallBackupOperation(sending, backupapi.StepOperation, encodeValue(step), func() io.Reader {
		return reportingReader{reportError: stopReading, source: io.MultiReader(
			&blockStream{ctx: reading, source: i.store, blocks: file.Data}, bytes.NewReader(indexStart), &blockStream{ctx: reading, source: i.store, blocks: index},
		)}
	})
	if err != nil {
		return cmp.Or[error](context.Cause(reading), clusterError{err})
	}
	return nil
}

// reportingReader also passes the errors of source to reportError.
type reportingReader struct {
	source      io.Reader
	reportError func(error)
}

func (r reportingReader) Read(output []byte) (int, error) {
	count, err := r.source.Read(output)
	if err != nil && !errors.Is(err, io.EOF) {
		r.reportError(err)
	}
	return count, err
}
