// Package verify checks the packs that a server sends.
package verify

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// ErrWrongAnswer is wrapped by every error that proves a server wrong, as opposed to unavailable.
var ErrWrongAnswer = errors.New("wrong answer")

// Errorf returns an error that wraps ErrWrongAnswer.
func Errorf(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrWrongAnswer, fmt.Errorf(format, arguments...))
}

// Fingerprint identifies a pack entry, whether it names its delta base by id or by offset.
type Fingerprint struct {
	streamLength, idPrefix uint32
	digest                 uint64
}

func getIDPrefix(id *object.ID) uint32 { return binary.LittleEndian.Uint32(id[:]) }

func computeDigest(header *pack.EntryHeader, basePrefix uint32, stream []byte) uint64 {
	return xxhash.Sum64(stream) ^ uint64(basePrefix)<<32 ^ uint64(header.DataSize)<<3 ^ uint64(min(header.Kind, pack.OffsetDelta))
}

// ComputeFingerprints returns the fingerprints of the entries of change.
func ComputeFingerprints(change *workload.Change) []Fingerprint {
	fingerprints := make([]Fingerprint, len(change.Entries))
	for index, entry := range change.Entries {
		header, length, _ := pack.ParseEntryHeader(object.SHA1, entry) // The workload has encoded it.
		fingerprints[index] = Fingerprint{
			streamLength: uint32(len(entry) - length), idPrefix: getIDPrefix(&change.IDs[index]),
			digest: computeDigest(&header, getIDPrefix(&header.BaseID), entry[length:]),
		}
	}
	return fingerprints
}

// CheckChecksum checks the trailer of a pack.
func CheckChecksum(data []byte) error {
	end := len(data) - sha1.Size
	if end < pack.HeaderSize {
		return Errorf("pack has only %d bytes", len(data))
	}
	if checksum := sha1.Sum(data[:end]); !bytes.Equal(checksum[:], data[end:]) {
		return Errorf("pack checksum is %x, expected %x", data[end:], checksum)
	}
	return nil
}

// CheckFetch checks that data brings a depth-1 clone of the baseline that has the first haveCount
// commits of branch up to date, and holds no foreign object. If data consists of exactly the
// pushed entries, which must be those of the missing commits or nil, nothing is inflated.
func CheckFetch(data []byte, branch *workload.Branch, haveCount int, pushed []Fingerprint) error {
	if err := CheckChecksum(data); err != nil {
		return err
	}
	entryCount, err := pack.ParseHeader(data)
	if err != nil {
		return Errorf("%w", err)
	}
	encoded := data[pack.HeaderSize : len(data)-sha1.Size]
	if len(pushed) > 0 && int(entryCount) == len(pushed) && isPermutation(encoded, pushed) {
		return nil
	}
	entries, err := decodeEntries(encoded, entryCount)
	if err == nil {
		err = checkObjects(entries, branch, haveCount)
	}
	if err != nil {
		return Errorf("pack for commits %d to %d: %w", haveCount+1, branch.CountCommits(), err)
	}
	return nil
}

// isPermutation reports whether encoded is the concatenation of the expected entries in any order.
func isPermutation(encoded []byte, expected []Fingerprint) bool {
	remaining := append(make([]Fingerprint, 0, 64), expected...)
	offsets, idPrefixes := make([]int, 0, 64), make([]uint32, 0, 64)
	offset := 0
	for len(remaining) > 0 {
		header, length, err := pack.ParseEntryHeader(object.SHA1, encoded[offset:])
		if err != nil {
			return false
		}
		basePrefix, stream := getIDPrefix(&header.BaseID), encoded[offset+length:]
		if header.Kind == pack.OffsetDelta {
			base, found := slices.BinarySearch(offsets, offset-int(header.BaseDistance))
			if !found {
				return false
			}
			basePrefix = idPrefixes[base]
		}
		index := slices.IndexFunc(remaining, func(f Fingerprint) bool {
			return int(f.streamLength) <= len(stream) && computeDigest(&header, basePrefix, stream[:f.streamLength]) == f.digest
		})
		if index < 0 {
			return false
		}
		offsets, idPrefixes = append(offsets, offset), append(idPrefixes, remaining[index].idPrefix)
		offset += length + int(remaining[index].streamLength)
		remaining = slices.Delete(remaining, index, index+1)
	}
	return offset == len(encoded)
}

func checkObjects(entries []*entry, branch *workload.Branch, haveCount int) error {
	expected, previous := branch.ListObjects(haveCount, branch.CountCommits())
	local := localObjects{branch: branch, haveCount: haveCount, pushed: previous}
	received, err := resolveEntries(entries, local.findObject)
	if err != nil {
		return err
	}
	for id, missing := range expected {
		if _, found := received[id]; !found {
			return fmt.Errorf("%s %s is missing", missing.Type, id)
		}
		delete(received, id)
	}
	for id, extra := range received {
		if _, found := local.findObject(id); !found {
			return fmt.Errorf("%s %s does not belong to the fetched branch", extra.Type, id)
		}
	}
	return nil
}

// localObjects are the objects of the fetching clone. Old versions are regenerated on the first miss.
type localObjects struct {
	branch     *workload.Branch
	haveCount  int
	pushed     workload.ObjectSet
	isComplete bool
}

func (l *localObjects) findObject(id object.ID) (workload.Object, bool) {
	if inherited, found := l.branch.GetBaseline().TipObjects[id]; found {
		return inherited, true
	}
	if _, found := l.pushed[id]; !found && !l.isComplete {
		all, _ := l.branch.ListObjects(0, l.haveCount)
		maps.Copy(l.pushed, all)
		l.isComplete = true
	}
	result, found := l.pushed[id]
	return result, found
}
