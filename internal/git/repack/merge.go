// Package repack merges packs without recompressing them.
package repack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/spill"
	"gitfleet/internal/support/status"
)

const (
	// MaxDepth is the depth at which a merge cuts a delta chain, including its part in older packs, as far as
	// its Limits allow. Without it, every thin push would lengthen the chain of the root tree.
	MaxDepth = 50
	// MaxDepthNearQuota replaces MaxDepth if only the compressed object fits Limits.MaxCutBytes. Each cut
	// uses quota, and go-git accepts a depth of 4,095.
	MaxDepthNearQuota   = 40 * MaxDepth
	maxSmallObjectBytes = 32 << 10
	// After maxCutBytes, a merge cuts no further chain.
	maxCutBytes = 64 << 20
	depthBits   = 16
	// memoryBytes is the heap that a merge uses for its tables before it spills them.
	memoryBytes = 8 << 20
)

// The states of a source entry. From written upwards, a state encodes its placement.
const (
	dropped = iota
	pending
	written
)

// Limits bounds the bytes that a merge adds by storing deltas as whole objects.
type Limits struct {
	// MaxCutBytes applies to the deltas beyond MaxDepth. The others remain deltas.
	MaxCutBytes int64
	// The merge fails if it adds MaxGrowthBytes more than it omits, because deltas have lost their bases.
	MaxGrowthBytes int64
	// MaxInheritedGrowthBytes of what inherited entries add does not count against MaxGrowthBytes. In a Merge, that is all entries.
	MaxInheritedGrowthBytes int64
	// MaxSmallObjectDepth, unless it is 0, replaces MaxDepth for objects of up to maxSmallObjectBytes.
	MaxSmallObjectDepth int
}

// Unlimited are the Limits of a repository without a quota.
var Unlimited = Limits{MaxCutBytes: math.MaxInt64, MaxGrowthBytes: math.MaxInt64}

// placement is the position, offset and depth of an entry of the merged pack.
type placement struct {
	position uint32
	offset   int64
	depth    int
}

type merger struct {
	store *odb.Store
	// The packs [first, end) are the sources, and those before baseEnd remain beside the result.
	first, end, baseEnd int
	isSelected          func(odb.Location) bool
	// isInherited may be nil.
	isInherited func(odb.Location) bool
	// starts has, for each source pack, the number of source entries before it.
	starts []int
	// table has two words per source entry: the state, and offset << depthBits | depth once written.
	table       []uint64
	tableBuffer *spill.Buffer
	input       pack.Window
	output      *packWriter
	builder     *pack.IndexBuilder

	writtenCount uint32
	isConnected  bool

	limits Limits
	// cutBases has the bases of which one delta is stored whole because of its depth. Those objects have cutBytes.
	cutBases revwalk.Set
	cutBytes int64
	// measuredBytes is the input of fitsCompressed so far.
	measuredBytes int64
	// growthBytes is what the whole objects have added, minus the omitted entries.
	growthBytes int64
	// inheritedGrowthBytes is the part of Limits.MaxInheritedGrowthBytes in use, which growthBytes excludes.
	inheritedGrowthBytes int64
}

// Merge writes one pack, with its index, that can replace store.ListPacks()[first:end].
// The pack is thin: its deltas may depend on visible objects of the packs before first.
//
// It omits hidden copies and objects that have an older visible copy. So no pack from
// end onwards may depend on a hidden object of the range.
func Merge(ctx context.Context, store *odb.Store, first, end int, limits Limits, packOutput, indexOutput io.Writer) error {
	m := &merger{store: store, first: first, end: end, baseEnd: first, isConnected: true, limits: limits}
	m.isInherited = func(odb.Location) bool { return true }
	m.isSelected = func(location odb.Location) bool {
		m.isConnected = m.isConnected && m.getIndex(location.Pack).IsConnected() && store.IsVisible(location)
		oldest, found := store.FindHash(store.GetHash(location))
		return found && oldest == location
	}
	return m.writePack(ctx, packOutput, indexOutput)
}

// Selection names the copies that Rewrite keeps.
type Selection struct {
	// Copies has at most one copy of an object. Each link of one leads to another, or to a pack before FirstPack.
	Copies revwalk.Set
	// FirstPack is the first pack that the result replaces. Copies may also be in older ones.
	FirstPack int
	// Of the first RestrictedPackCount packs, only VisibleBases may be delta bases of the result. A later
	// Merge of those packs would omit a hidden one.
	RestrictedPackCount int
	VisibleBases        revwalk.Set
	// IsConnected is the value of pack.Index.IsConnected for the result.
	IsConnected bool
	// IsInherited selects the entries that Limits.MaxInheritedGrowthBytes applies to. It may be nil.
	IsInherited func(odb.Location) bool
}

// Rewrite is Merge for the selected copies. Its result can replace every pack from selection.FirstPack.
func Rewrite(ctx context.Context, store *odb.Store, selection *Selection, limits Limits, packOutput, indexOutput io.Writer) error {
	m := &merger{first: selection.FirstPack, end: len(store.ListPacks()), baseEnd: selection.FirstPack, isSelected: selection.Copies.Contains, isConnected: selection.IsConnected}
	m.limits, m.isInherited = limits, selection.IsInherited
	for oldest := range selection.Copies.All() {
		m.first = min(m.first, oldest.Pack)
		break
	}
	m.store = store.WithVisibility(func(location odb.Location) bool {
		return m.isSelected(location) ||
			location.Pack < m.baseEnd && (location.Pack >= selection.RestrictedPackCount || selection.VisibleBases.Contains(location))
	})
	return m.writePack(ctx, packOutput, indexOutput)
}

func (m *merger) writePack(ctx context.Context, packOutput, indexOutput io.Writer) error {
	store := m.store
	entryCount := 0
	for _, source := range store.ListPacks()[m.first:m.end] {
		m.starts = append(m.starts, entryCount)
		entryCount += int(source.Index.Len())
	}
	if entryCount > math.MaxInt32 {
		return fmt.Errorf("cannot merge %d entries into one pack", entryCount)
	}
	space := store.NewSpace(memoryBytes)
	table, tableBuffer, err := spill.NewCheckedArray[uint64](space, 2*entryCount)
	if err != nil {
		return err
	}
	defer tableBuffer.Release()
	m.table, m.tableBuffer = table, tableBuffer
	objectCount := m.selectEntries()
	m.builder = pack.NewIndexBuilder(store.GetFormat(), objectCount, space)
	defer m.builder.Release()
	m.output = newPackWriter(packOutput, store.GetFormat(), objectCount)

	if err := m.writeEntries(ctx); err != nil {
		return err
	}
	if m.output.offset >= pack.MaxIndexedBytes {
		return status.Errorf(status.LimitExceeded, "the merged pack has %d bytes, but the limit is %d", m.output.offset, int64(pack.MaxIndexedBytes))
	}
	tableBuffer.Release()
	index, err := m.builder.Finish(m.output.offset, store)
	if err != nil {
		return err
	}
	if m.isConnected {
		index.MarkConnected()
	}
	_, err = index.WriteTo(indexOutput)
	return err
}

func (m *merger) iterateSources(yield func(odb.Location) bool) {
	for number := m.first; number < m.end; number++ {
		for position := range m.getIndex(number).Len() {
			if !yield(odb.Location{Pack: number, Position: position}) {
				return
			}
		}
	}
}

func (m *merger) getIndex(number int) *pack.Index { return m.store.ListPacks()[number].Index }

func (m *merger) getRow(location odb.Location) []uint64 {
	return m.table[2*(m.starts[location.Pack-m.first]+int(location.Position)):][:2]
}

func (m *merger) isPending(location odb.Location) bool {
	return location.Pack >= m.first && m.getRow(location)[0] == pending
}

func (m *merger) getPlacement(location odb.Location) placement {
	row := m.getRow(location)
	return placement{position: uint32(row[0] - written), offset: int64(row[1] >> depthBits), depth: int(uint16(row[1]))}
}

// selectEntries marks the selected copies as pending and returns their number.
func (m *merger) selectEntries() (objectCount uint32) {
	for location := range m.iterateSources {
		state := uint64(dropped)
		if m.isSelected(location) {
			state = pending
			objectCount++
		} else if location.Pack >= m.baseEnd {
			m.addGrowth(location, -m.store.GetEntry(location).Length)
		}
		spill.Store(m.tableBuffer, &m.getRow(location)[0], state)
	}
	return objectCount
}

// findBase returns the retained copy of the base of the entry at location. The result
// is the base in the same pack or a copy in an older pack, so bases never form a cycle.
func (m *merger) findBase(location odb.Location) (base odb.Location, found bool) {
	index := m.getIndex(location.Pack)
	entry := index.GetEntry(location.Position)
	if !entry.Kind.IsDelta() {
		return base, false
	}
	if base = (odb.Location{Pack: location.Pack, Position: entry.Base}); !index.IsExternal(entry.Base) && m.getRow(base)[0] != dropped {
		return base, true
	}
	base, found = m.store.FindHash(index.GetHash(entry.Base))
	return base, found && (base.Pack < location.Pack || base.Pack < m.baseEnd && m.isExternal(base))
}

// writeEntries keeps the source order, except that a base is written before its deltas.
func (m *merger) writeEntries(ctx context.Context) error {
	var stack []odb.Location
	for location := range m.iterateSources {
		if err := ctx.Err(); err != nil {
			return err
		}
		if m.isPending(location) {
			stack = append(stack, location)
		}
		for len(stack) > 0 {
			top := stack[len(stack)-1]
			base, hasBase := m.findBase(top)
			if hasBase && m.isPending(base) {
				stack = append(stack, base)
				continue
			}
			stack = stack[:len(stack)-1]
			if err := m.writeEntry(top, base, hasBase); err != nil {
				return fmt.Errorf("merge object %s: %w", m.store.GetID(top), err)
			}
		}
	}
	return m.output.finish()
}

// isExternal reports whether a result of findBase stays outside the merged pack.
func (m *merger) isExternal(base odb.Location) bool {
	return base.Pack < m.first || m.getRow(base)[0] == dropped
}

func (m *merger) getDepth(location odb.Location) int {
	if m.isExternal(location) {
		return m.store.GetEntry(location).Depth
	}
	return m.getPlacement(location).depth
}

func (m *merger) writeEntry(location, base odb.Location, hasBase bool) error {
	source := m.store.GetEntry(location)
	entry := pack.Entry{Offset: m.output.offset, Type: source.Type, Size: source.Size, TreeHeight: source.TreeHeight, LFSTag: source.LFSTag}
	header := pack.EntryHeader{DataSize: source.DataSize}
	isCut := hasBase && m.chooseCut(location, base, source.Size)
	switch {
	case !hasBase || isCut:
		header.Kind, header.DataSize = pack.Kind(source.Type), source.Size
	case m.isExternal(base):
		header.Kind, header.BaseID = pack.RefDelta, m.store.GetID(base)
		entry.Base, entry.Depth = m.builder.AddExternal(header.BaseID.Bytes()), m.getDepth(base)+1
	default:
		placed := m.getPlacement(base)
		header.Kind, header.BaseDistance = pack.OffsetDelta, entry.Offset-placed.offset
		entry.Base, entry.Depth = placed.position, placed.depth+1
	}
	entry.Kind, entry.DataSize, entry.HeaderLength = header.Kind, header.DataSize, m.output.writeHeader(header)
	m.recordEntry(location, &entry)

	if source.Kind.IsDelta() == entry.Kind.IsDelta() {
		return m.input.CopyRange(m.output.writeBytes, m.store.ListPacks()[location.Pack].Data, source.Offset+int64(source.HeaderLength), source.Offset+source.Length)
	}
	if err := m.writeRebuiltObject(location, source); err != nil {
		return err
	}
	length := m.output.offset - entry.Offset
	if isCut {
		m.cutBytes += length
	}
	m.addGrowth(location, length-source.Length)
	if m.growthBytes > m.limits.MaxGrowthBytes {
		return status.Errorf(status.LimitExceeded, "quota exceeded: without the bases of their deltas, the remaining objects need over %d bytes more; raise max_bytes", m.limits.MaxGrowthBytes)
	}
	return nil
}

// writeRebuiltObject writes the whole object that the delta at location represents. It is the only content that a
// merge computes instead of copying it. The result replaces the delta on every replica, so it must have the same id.
func (m *merger) writeRebuiltObject(location odb.Location, source pack.Entry) error {
	content, err := m.store.Open(location)
	if err != nil {
		return err
	}
	defer content.Close()
	hasher := m.store.GetFormat().NewHasher(source.Type, source.Size)
	if err := pack.Deflate(m.output, io.TeeReader(content, hasher)); err != nil {
		return err
	}
	if id, err := hasher.Finish(); id != m.store.GetID(location) {
		return errors.Join(status.Errorf(status.Inconsistent, "the rebuilt content has the id %s", id), err)
	}
	return nil
}

// addGrowth records that the entry at location grows by addedBytes, which may be negative. An inherited entry
// is outside the quota, so the bytes that it frees offset only the growth of other inherited entries.
func (m *merger) addGrowth(location odb.Location, addedBytes int64) {
	var exemptBytes int64
	if m.isInherited != nil && m.isInherited(location) {
		exemptBytes = min(addedBytes, m.limits.MaxInheritedGrowthBytes-m.inheritedGrowthBytes)
	}
	m.inheritedGrowthBytes += exemptBytes
	m.growthBytes += addedBytes - exemptBytes
}

// chooseCut reports whether an object of size bytes is to be stored whole although its delta has base.
// Of the deltas on one base, only the first is. A chain through one of the others is cut at its next delta.
func (m *merger) chooseCut(location, base odb.Location, size int64) bool {
	depth, maxDepth := m.getDepth(base), MaxDepth
	if size <= maxSmallObjectBytes {
		maxDepth = cmp.Or(m.limits.MaxSmallObjectDepth, MaxDepth)
	}
	isAffordable := m.cutBytes < maxCutBytes && size <= m.limits.MaxCutBytes-m.cutBytes
	if !isAffordable && depth >= MaxDepthNearQuota && depth%MaxDepth == 0 && m.cutBytes < maxCutBytes && !m.cutBases.Contains(base) {
		isAffordable = m.fitsCompressed(location, size)
	}
	return depth >= maxDepth && isAffordable && m.cutBases.Add(base) || depth >= pack.MaxDeltaDepth
}

// fitsCompressed reports whether the whole object at location, of size bytes, is known to fit the rest of Limits.MaxCutBytes.
func (m *merger) fitsCompressed(location odb.Location, size int64) bool {
	const maxHeaderBytes = 10
	if m.measuredBytes+size > maxCutBytes {
		return false
	}
	m.measuredBytes += size
	content, err := m.store.Open(location)
	if err != nil {
		return false
	}
	defer content.Close()
	var compressed byteCounter
	return pack.Deflate(&compressed, content) == nil && int64(compressed)+maxHeaderBytes <= m.limits.MaxCutBytes-m.cutBytes
}

// byteCounter is an io.Writer that only sums the lengths.
type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

func (m *merger) recordEntry(location odb.Location, entry *pack.Entry) {
	index, position, row := m.getIndex(location.Pack), m.writtenCount, m.getRow(location)
	m.writtenCount++
	spill.Store(m.tableBuffer, &row[0], written+uint64(position))
	spill.Store(m.tableBuffer, &row[1], uint64(entry.Offset)<<depthBits|uint64(entry.Depth))
	m.builder.Add(index.GetHash(location.Position), entry)
	if entry.Type != object.TypeCommit {
		return
	}
	commit := index.GetCommit(location.Position)
	linkHashes := append(make([]byte, 0, 128), index.GetHash(commit.Tree)...)
	for parent := range commit.CountParents() {
		linkHashes = append(linkHashes, index.GetHash(commit.GetParent(parent))...)
	}
	m.builder.AddCommit(position, commit.Time, linkHashes)
}
