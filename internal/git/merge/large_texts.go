package merge

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"iter"
	"math"

	"github.com/cespare/xxhash/v2"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/spill"
)

const (
	// maxLargeTextBytes bounds a version that a trial merge maps from a temporary file.
	maxLargeTextBytes = 128 << 20
	// contextBytes of the common prefix and suffix are retained, so that a hunk can slide as in the whole text.
	contextBytes = 4 << 10
	// expectedChunkCount is the approximate number of chunks of a text that has more lines.
	expectedChunkCount = 1 << 15
	// chunkEntryBytes is the memory for the counts of one chunk, and hashLineBytes the length of a line of a condensed text.
	chunkEntryBytes, hashLineBytes = 48, 17
)

// selectLargeBlob is the trial merge of three versions of which one is not diff.IsComparable. It returns
// our blob if Git's merge takes no hunk from theirs, and their blob if it does or if that cannot be determined.
func (m *treeMerge) selectLargeBlob(nodes [3]diff.Node) (object.ID, error) {
	var maxSize int64
	for _, node := range nodes {
		isBinary, probeErr := m.isBinaryBlob(node.ID)
		size, sizeErr := m.getSize(node.ID)
		if err := cmp.Or(probeErr, sizeErr); isBinary || err != nil {
			return nodes[ours].ID, err
		}
		maxSize = max(maxSize, size)
	}
	if maxSize > maxLargeTextBytes {
		return nodes[theirs].ID, nil
	}
	var contents [3][]byte
	for version, node := range nodes {
		content, buffer, err := m.mapBlob(node.ID)
		if err != nil {
			return object.ID{}, err
		}
		defer buffer.Release()
		contents[version] = content
	}
	contents = trimCommonEnds(contents)
	lineCount := 0
	for _, content := range contents {
		lineCount = max(lineCount, bytes.Count(content, []byte("\n"))+1)
	}
	chargedBytes := int64(min(lineCount, diff.MaxLineCount) * len(contents) * (chunkEntryBytes + hashLineBytes))
	if err := m.store.GetAccount().Charge(chargedBytes); err != nil {
		return object.ID{}, err
	}
	defer m.store.GetAccount().Uncharge(chargedBytes)
	condensed, isComparable := condenseTexts(contents, 1+lineCount/expectedChunkCount)
	if !isComparable {
		return nodes[theirs].ID, nil
	}
	// A chunk weighs as one line, so Git may align a moved block differently, and have no conflict there.
	condensedMerge := treeMerge{Workspace: m.Workspace, isLargeText: true, isCondensed: lineCount >= expectedChunkCount}
	merged, conflict, err := condensedMerge.mergeTexts(condensed)
	if conflict != "" || !bytes.Equal(merged, condensed[ours]) {
		return nodes[theirs].ID, err
	}
	return nodes[ours].ID, err
}

// isBinaryBlob is diff.IsBinary for a blob of any size.
func (w *Workspace) isBinaryBlob(id object.ID) (bool, error) {
	if content, found := w.created[id]; found {
		return diff.IsBinary(content), nil
	}
	location, err := w.store.Locate(id)
	if err := cmp.Or(err, w.ctx.Err()); err != nil {
		return false, err
	}
	reader, err := w.store.Open(location)
	if err != nil {
		return false, err
	}
	prefix, err := io.ReadAll(io.LimitReader(reader, diff.BinaryProbeBytes))
	return diff.IsBinary(prefix), cmp.Or(err, reader.Close())
}

// mapBlob is readObject without the use of heap. content is valid until buffer, which may be nil, is released.
func (w *Workspace) mapBlob(id object.ID) (content []byte, buffer *spill.Buffer, err error) {
	if content, found := w.created[id]; found {
		return content, nil, nil
	}
	location, err := w.locateForRead(id)
	if err != nil {
		return nil, nil, err
	}
	size := w.store.GetEntry(location).Size
	w.readBytes += size
	if err := w.store.GetAccount().Charge(size); err != nil {
		return nil, nil, err
	}
	return w.store.Load(location, w.store.NewSpace(0))
}

// trimCommonEnds removes the prefix and the suffix that all contents share, except for contextBytes of each.
func trimCommonEnds(contents [3][]byte) [3][]byte {
	trimBlocks := func(splitBlock func(content []byte) (block, rest []byte)) {
		for next := contents; min(len(next[base]), len(next[ours]), len(next[theirs])) >= contextBytes; {
			var blocks, rests [3][]byte
			for version, content := range next {
				blocks[version], rests[version] = splitBlock(content)
			}
			if !bytes.Equal(blocks[base], blocks[ours]) || !bytes.Equal(blocks[base], blocks[theirs]) {
				return
			}
			contents, next = next, rests
		}
	}
	trimBlocks(func(content []byte) (block, rest []byte) { return content[:contextBytes], content[contextBytes:] })
	trimBlocks(func(content []byte) (block, rest []byte) {
		return content[len(content)-contextBytes:], content[:len(content)-contextBytes]
	})
	return contents
}

// splitChunks yields runs of about meanLineCount lines. A boundary depends on the 8 lines
// before it, so an edit changes only the chunks near it.
func splitChunks(content []byte, meanLineCount int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var rollingHash uint64
		start, end, lineCount := 0, 0, 0
		for line := range bytes.Lines(content) {
			rollingHash, end, lineCount = rollingHash<<8+xxhash.Sum64(line), end+len(line), lineCount+1
			if rollingHash <= math.MaxUint64/uint64(meanLineCount) || lineCount == 8*meanLineCount || end == len(content) {
				if !yield(content[start:end]) {
					return
				}
				start, lineCount = end, 0
			}
		}
	}
}

// condenseTexts replaces each chunk that is equally frequent in all contents by one line with its hash, and
// does the same for each line of the other chunks. isComparable is false if a result exceeds diff.MaxLineCount.
func condenseTexts(contents [3][]byte, meanLineCount int) (condensed [3][]byte, isComparable bool) {
	chunkCounts := map[uint64][3]int32{}
	for version, content := range contents {
		for chunk := range splitChunks(content, meanLineCount) {
			hash := xxhash.Sum64(chunk)
			counts := chunkCounts[hash]
			counts[version]++
			if chunkCounts[hash] = counts; len(chunkCounts) > len(contents)*diff.MaxLineCount {
				return condensed, false
			}
		}
	}
	for version, content := range contents {
		for chunk := range splitChunks(content, meanLineCount) {
			parts := bytes.Lines(chunk)
			if counts := chunkCounts[xxhash.Sum64(chunk)]; counts[base] == counts[ours] && counts[base] == counts[theirs] {
				parts = func(yield func([]byte) bool) { yield(chunk) }
			}
			for part := range parts {
				if len(condensed[version]) == diff.MaxLineCount*hashLineBytes {
					return condensed, false
				}
				condensed[version] = fmt.Appendf(condensed[version], "%016x\n", xxhash.Sum64(part))
			}
		}
	}
	return condensed, true
}
