package layer

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"
	"strings"
	"sync"
	"unsafe"

	"gitfleet/internal/model"
)

const (
	offsetBytes = 4
	// An entry starts with the length of its id, the length of its peeled id, and HidesInherited.
	entryHeaderBytes = 3
)

// run is an immutable list of entries with distinct names in byte order. It holds no pointer for
// an entry, so it costs the garbage collector nothing and is sent to a gateway as it is.
type run struct {
	// data is the entries, the offset of each, and the offset of their end. An entry is its
	// header, id, peeled id and name.
	data string
	// offsets is the suffix of data that follows the entries.
	offsets string

	hashOnce sync.Once
	hash     model.RefRunHash
}

// openRun reverses run.data.
func openRun(data string) *run {
	return &run{data: data, offsets: data[readOffset(data[len(data)-offsetBytes:]):]}
}

// newRun copies entries, which are sorted by name.
func newRun(entries []RefEntry) *run {
	builder := newRunBuilder(len(entries), measureEntries(entries))
	for index := range entries {
		builder.addEntry(&entries[index])
	}
	return builder.finish()
}

func measureEntries(entries []RefEntry) (size int) {
	for index := range entries {
		size += measureEntry(&entries[index])
	}
	return size
}

func measureEntry(entry *RefEntry) int {
	return entryHeaderBytes + len(entry.Ref.ID.Bytes()) + len(entry.Ref.Peeled.Bytes()) + len(entry.Ref.Name)
}

// viewBytes returns the memory of text, which must not be modified.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

func readOffset(encoded string) int { return int(binary.LittleEndian.Uint32(viewBytes(encoded))) }

func (r *run) getLength() int { return len(r.offsets)/offsetBytes - 1 }

func (r *run) getOffset(index int) int { return readOffset(r.offsets[index*offsetBytes:]) }

func (r *run) getEncoded(index int) encodedEntry {
	return encodedEntry(r.data[r.getOffset(index):r.getOffset(index+1)])
}

func (r *run) getName(index int) string { return r.getEncoded(index).getName() }

func (r *run) getHash() model.RefRunHash {
	r.hashOnce.Do(func() { r.hash = sha256.Sum256(viewBytes(r.data)) })
	return r.hash
}

// searchName returns the index at which name is or would be.
func (r *run) searchName(name string) (index int, found bool) {
	return r.searchRange(name, 0, r.getLength())
}

// searchFrom is searchName for a result of at least start. Its time is logarithmic in the distance from there.
func (r *run) searchFrom(name string, start int) (index int, found bool) {
	step := 1
	for ; start+step <= r.getLength() && r.getName(start+step-1) < name; step *= 2 {
		start += step
	}
	return r.searchRange(name, start, min(start+step, r.getLength()))
}

func (r *run) searchRange(name string, start, end int) (index int, found bool) {
	index, found = sort.Find(end-start, func(index int) int { return strings.Compare(name, r.getName(start+index)) })
	return start + index, found
}

func (r *run) hasUnstoredEntry() bool {
	for index := range r.getLength() {
		if !r.getEncoded(index).isStored() {
			return true
		}
	}
	return false
}

// listEntries returns entries whose names alias the run.
func (r *run) listEntries() []RefEntry {
	if r.getLength() == 0 {
		return nil
	}
	entries := make([]RefEntry, r.getLength())
	for index := range entries {
		r.getEncoded(index).decode(&entries[index])
	}
	return entries
}

// encodedEntry is a RefEntry in a run.
type encodedEntry string

func (e encodedEntry) getName() string { return string(e[entryHeaderBytes+int(e[0])+int(e[1]):]) }

func (e encodedEntry) exists() bool { return e[0] != 0 }

func (e encodedEntry) isStored() bool { return e[0] != 0 || e[2] != 0 }

func (e encodedEntry) decode(entry *RefEntry) {
	ids := viewBytes(string(e[entryHeaderBytes:]))
	entry.Ref.Name = e.getName()
	entry.Ref.ID.SetBytes(ids[:e[0]])
	entry.Ref.Peeled.SetBytes(ids[e[0] : e[0]+e[1]])
	entry.HidesInherited = e[2] != 0
}

// runBuilder receives entries in byte order.
type runBuilder struct{ entries, offsets []byte }

func newRunBuilder(maxCount, maxEntryBytes int) runBuilder {
	maxOffsetBytes := (maxCount + 1) * offsetBytes
	buffer := make([]byte, maxEntryBytes+maxOffsetBytes)
	return runBuilder{entries: buffer[:0], offsets: buffer[maxEntryBytes:maxEntryBytes]}
}

func (b *runBuilder) addOffset(offset int) {
	b.offsets = binary.LittleEndian.AppendUint32(b.offsets, uint32(offset))
}

func (b *runBuilder) addEntry(entry *RefEntry) {
	id, peeled := entry.Ref.ID.Bytes(), entry.Ref.Peeled.Bytes()
	var hidesInherited byte
	if entry.HidesInherited {
		hidesInherited = 1
	}
	b.addOffset(len(b.entries))
	b.entries = append(b.entries, byte(len(id)), byte(len(peeled)), hidesInherited)
	b.entries = append(append(append(b.entries, id...), peeled...), entry.Ref.Name...)
}

// copyRange adds the entries of source in [start, end).
func (b *runBuilder) copyRange(source *run, start, end int) {
	shift := len(b.entries) - source.getOffset(start)
	for index := start; index < end; index++ {
		b.addOffset(source.getOffset(index) + shift)
	}
	b.entries = append(b.entries, source.data[source.getOffset(start):source.getOffset(end)]...)
}

// finish returns a run that occupies little more than its length.
func (b *runBuilder) finish() *run {
	b.addOffset(len(b.entries))
	b.entries = append(b.entries, b.offsets...)
	if cap(b.entries)-len(b.entries) > len(b.entries)/16 {
		return openRun(string(b.entries))
	}
	return openRun(unsafe.String(unsafe.SliceData(b.entries), len(b.entries)))
}
