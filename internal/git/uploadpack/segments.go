package uploadpack

import (
	"io"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

// Until a plan is complete, the ExtentIndex of a segment is a source: the index of a pack
// in the store, or one of these.
const (
	spoolSource = -1
	// firstSharedSource, and each lower value, is one of the sharedSpools.
	firstSharedSource = -2
)

const (
	copyCost          revwalk.Cost = 1000
	minKeptRangeBytes              = 256 << 10
	// maxKeptRangeCount raises the size of a kept range for very large repositories.
	maxKeptRangeCount = 8192
	// A range of a shared spool is kept from minSharedRangeBytes, while there are fewer than
	// maxSharedSegmentCount segments. That leaves a response room for the segments of a fork's own objects.
	minSharedRangeBytes   = 6 << 10
	maxSharedSegmentCount = 768
)

// planLimits is the size at which a plan starts to use a spool.
type planLimits struct {
	inlineBytes, segmentCount int
	// sharedBytes limits the total size of the shared spools that segments name.
	sharedBytes int64
}

// segmentWriter turns ranges and literal bytes into a bounded number of segments. Beyond
// its limits, literal bytes and short ranges go to a spool, while long ranges stay ranges.
type segmentWriter struct {
	walker      *revwalk.Walker
	packs       []*odb.Pack
	shared      *sharedSpools
	limits      planLimits
	createSpool func() (ExtentWriter, error)

	segments []model.Segment
	// size is the number of bytes added so far.
	size int64
	// pending is the last range, which the next one may extend.
	pending     model.Segment
	inlineBytes int
	sharedBytes int64

	spool          ExtentWriter
	spoolSize      int64
	keptRangeBytes int64
	window         pack.Window
	headerBuffer   [pack.MaxEntryHeaderSize]byte
}

// addRange adds length bytes of source, starting at offset.
func (w *segmentWriter) addRange(source int, offset, length int64) error {
	w.size += length
	if w.pending.ExtentIndex == source && w.pending.Offset+w.pending.Length == offset {
		w.pending.Length += length
		return nil
	}
	err := w.flushRange()
	w.pending = model.Segment{ExtentIndex: source, Offset: offset, Length: length}
	return err
}

// Write adds literal bytes.
func (w *segmentWriter) Write(data []byte) (int, error) {
	if err := w.flushRange(); err != nil {
		return 0, err
	}
	w.size += int64(len(data))
	return len(data), w.addLiteral(data)
}

func (w *segmentWriter) writeHeader(header pack.EntryHeader) (length int, err error) {
	return w.Write(pack.AppendEntryHeader(w.headerBuffer[:0], header))
}

// flushRange turns the pending range into a segment or copies it.
func (w *segmentWriter) flushRange() error {
	pending := w.pending
	w.pending = model.Segment{}
	if pending.Length == 0 {
		return nil
	}
	var source io.ReaderAt
	var spool *sharedSpool
	if pending.ExtentIndex >= 0 {
		source = w.packs[pending.ExtentIndex].Data
	} else {
		spool = w.shared.getSpool(pending.ExtentIndex)
		source = spool
	}
	if inMemory, ok := source.(pack.Bytes); ok {
		return w.addLiteral(inMemory[pending.Offset:][:pending.Length])
	}
	if !w.tryKeepRange(pending.Length, spool) {
		if err := w.walker.Spend(copyCost); err != nil {
			return err
		}
		return w.window.CopyRange(w.addLiteral, source, pending.Offset, pending.Offset+pending.Length)
	}
	w.segments = append(w.segments, pending)
	return nil
}

// tryKeepRange reports whether a range becomes a segment. spool is nil for a range of a stored pack.
func (w *segmentWriter) tryKeepRange(length int64, spool *sharedSpool) bool {
	isKept := len(w.segments) < w.limits.segmentCount || length >= w.getKeptRangeBytes() ||
		spool != nil && length >= minSharedRangeBytes && len(w.segments) < maxSharedSegmentCount
	if !isKept || spool == nil || spool.isReferenced {
		return isKept
	}
	if spool.extent.Size > w.limits.sharedBytes-w.sharedBytes {
		return false
	}
	spool.isReferenced, w.sharedBytes = true, w.sharedBytes+spool.extent.Size
	return true
}

// getKeptRangeBytes returns the length from which a range is never copied.
func (w *segmentWriter) getKeptRangeBytes() int64 {
	if w.keptRangeBytes == 0 {
		var storedBytes int64
		for _, stored := range w.packs {
			storedBytes += stored.Index.GetPackSize()
		}
		w.keptRangeBytes = max(minKeptRangeBytes, storedBytes/maxKeptRangeCount)
	}
	return w.keptRangeBytes
}

func (w *segmentWriter) addLiteral(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	last := len(w.segments) - 1
	if w.spool == nil && w.inlineBytes+len(data) <= w.limits.inlineBytes && len(w.segments) < w.limits.segmentCount {
		if last < 0 || w.segments[last].Inline == nil {
			w.segments, last = append(w.segments, model.Segment{}), last+1
		}
		w.segments[last].Inline = append(w.segments[last].Inline, data...)
		w.inlineBytes += len(data)
		return nil
	}
	if last < 0 || w.segments[last].ExtentIndex != spoolSource {
		w.segments, last = append(w.segments, model.Segment{ExtentIndex: spoolSource, Offset: w.spoolSize}), last+1
	}
	w.segments[last].Length += int64(len(data))
	return w.appendToSpool(data)
}

func (w *segmentWriter) appendToSpool(data []byte) (err error) {
	if err := w.walker.Spend(revwalk.Cost(len(data))); err != nil {
		return err
	}
	if w.spool == nil {
		if w.spool, err = w.createSpool(); err != nil {
			return err
		}
	}
	w.spoolSize += int64(len(data))
	_, err = w.spool.Write(data)
	return err
}

// finishSegments completes the segments and returns the spool, which is zero if none was needed.
func (w *segmentWriter) finishSegments() (model.Extent, error) {
	if err := w.flushRange(); err != nil || w.spool == nil {
		return model.Extent{}, err
	}
	spool := w.spool
	w.spool = nil
	return spool.Commit()
}

// discardSpool removes the spool unless finish has committed it.
func (w *segmentWriter) discardSpool() {
	if w.spool != nil {
		w.spool.Abort()
	}
}
