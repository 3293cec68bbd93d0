package verify

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/propertytest"
)

var baseline = workload.NewBaseline(1, workload.Shape{FileCount: 48, CommitCount: 3})

func encodePack(groups ...[][]byte) []byte {
	entries := slices.Concat(groups...)
	return pack.AppendChecksum(append(pack.AppendHeader(nil, uint32(len(entries))), bytes.Join(entries, nil)...), object.SHA1)
}

// encodeObjects encodes objects without deltas, except for omitCount of those of type omitted.
func encodeObjects(objects workload.ObjectSet, omitted object.Type, omitCount int) (entries [][]byte) {
	for _, current := range objects {
		if current.Type == omitted && omitCount > 0 {
			omitCount--
		} else {
			entries = append(entries, pack.AppendObject(nil, current.Type, current.Content))
		}
	}
	return entries
}

func addChange(branch *workload.Branch, commitCount int) *workload.Change {
	change := branch.PrepareChange(commitCount)
	branch.AcceptChange(change)
	return change
}

func TestCheckFetch(t *testing.T) {
	const haveCount = 30
	branch, sibling := baseline.NewBranch(2), baseline.NewBranch(3)
	earlier, missing := addChange(branch, haveCount), addChange(branch, 2)
	foreign, foreignDeltas := addChange(sibling, 30), addChange(sibling, 1)
	objects, _ := branch.ListObjects(haveCount, branch.CountCommits())
	reversed, badChecksum := slices.Clone(missing.Entries), slices.Clone(missing.Pack)
	slices.Reverse(reversed)
	badChecksum[len(badChecksum)-1] ^= 1
	for name, test := range map[string]struct {
		pack          []byte
		expectedError string
	}{
		"as pushed":            {missing.Pack, ""},
		"reordered":            {encodePack(reversed), ""},
		"without deltas":       {encodePack(encodeObjects(objects, 0, 0)), ""},
		"with known objects":   {encodePack(missing.Entries, earlier.Entries), ""},
		"empty response":       {nil, "only 0 bytes"},
		"bad checksum":         {badChecksum, "checksum"},
		"missing commit":       {encodePack(missing.Entries[1:]), "is missing"},
		"missing blob":         {encodePack(encodeObjects(objects, object.TypeBlob, 1)), "is missing"},
		"duplicate for commit": {encodePack(missing.Entries[1:], missing.Entries[1:2]), "is missing"},
		"older push":           {earlier.Pack, "is missing"},
		"sibling's objects":    {encodePack(missing.Entries, foreign.Entries), "does not belong"},
		"unknown delta base":   {encodePack(missing.Entries, foreignDeltas.Entries), "have no base"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, fingerprints := range [][]Fingerprint{nil, ComputeFingerprints(missing)} {
				if err := CheckFetch(test.pack, branch, haveCount, fingerprints); test.expectedError == "" {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, ErrWrongAnswer)
					require.ErrorContains(t, err, test.expectedError)
				}
			}
		})
	}
}

func TestCheckFetch_detectsChangedContentUnderValidChecksums(t *testing.T) {
	branch := baseline.NewBranch(2)
	change := addChange(branch, 2)
	propertytest.Check(t, func(t *rapid.T) {
		entries := slices.Clone(change.Entries)
		index := rapid.IntRange(0, len(entries)-1).Draw(t, "index")
		decoded, err := decodeEntries(entries[index], 1)
		require.NoError(t, err)
		data := decoded[0].data
		data[rapid.IntRange(0, len(data)-1).Draw(t, "offset")] ^= 0xff
		entries[index] = pack.AppendEntry(nil, decoded[0].EntryHeader, data)
		require.ErrorIs(t, CheckFetch(encodePack(entries), branch, 0, ComputeFingerprints(change)), ErrWrongAnswer)
	})
}

func TestIsPermutation_checksTheBaseOfAnOffsetDelta(t *testing.T) {
	branch := baseline.NewBranch(2)
	first, second := addChange(branch, 1), addChange(branch, 1)
	encodeWithOffsets := func(findBase func(id object.ID) int) (encoded []byte) {
		var offsets []int
		for _, entry := range slices.Concat(first.Entries, second.Entries) {
			header, length, err := pack.ParseEntryHeader(object.SHA1, entry)
			require.NoError(t, err)
			if slices.Contains(first.IDs, header.BaseID) {
				header.Kind, header.BaseDistance = pack.OffsetDelta, int64(len(encoded)-offsets[findBase(header.BaseID)])
			}
			offsets = append(offsets, len(encoded))
			encoded = append(pack.AppendEntryHeader(encoded, header), entry[length:]...)
		}
		return encoded
	}
	expected := slices.Concat(ComputeFingerprints(first), ComputeFingerprints(second))
	require.True(t, isPermutation(encodeWithOffsets(func(id object.ID) int { return slices.Index(first.IDs, id) }), expected))
	require.False(t, isPermutation(encodeWithOffsets(func(object.ID) int { return 0 }), expected))
}

func checkClone(t *testing.T, checker *CloneChecker, data []byte, kind CloneKind, shallows ...object.ID) error {
	clone := checker.BeginClone()
	for chunk := range slices.Chunk(data, 1000) {
		_, err := clone.Write(chunk)
		require.NoError(t, err)
	}
	err := clone.Submit(baseline.GetTip(), kind, shallows)
	clone.Close()
	return errors.Join(err, checker.Wait())
}

func TestCloneChecker(t *testing.T) {
	prerequisite.SkipIfShort(t)
	tip := baseline.GetTip()
	encodeTip := func(omitted object.Type) []byte { return encodePack(encodeObjects(baseline.TipObjects, omitted, 1)) }
	complete := encodeTip(0)
	require.NoError(t, checkClone(t, NewCloneChecker(), baseline.Pack, FullClone))
	require.NoError(t, checkClone(t, NewCloneChecker(), baseline.Pack, BloblessClone))
	require.NoError(t, checkClone(t, NewCloneChecker(), complete, ShallowClone, tip))
	require.ErrorIs(t, checkClone(t, NewCloneChecker(), complete, ShallowClone), ErrWrongAnswer, "no shallow line")
	require.ErrorIs(t, checkClone(t, NewCloneChecker(), complete, FullClone), ErrWrongAnswer, "no history")
	require.ErrorIs(t, checkClone(t, NewCloneChecker(), complete, BloblessClone), ErrWrongAnswer, "no history")

	damaged, entries := slices.Clone(complete), encodeObjects(baseline.TipObjects, 0, 0)
	damaged[len(damaged)/2] ^= 1
	for name, data := range map[string][]byte{
		"damaged":        damaged,
		"missing blob":   encodeTip(object.TypeBlob),
		"missing commit": encodeTip(object.TypeCommit),
		"duplicate":      encodePack(entries, entries[:1]),
	} {
		checker := NewCloneChecker()
		require.NoError(t, checkClone(t, checker, complete, ShallowClone, tip))
		require.ErrorIs(t, checkClone(t, checker, data, ShallowClone, tip), ErrWrongAnswer, name)
	}
}

func TestCloneChecker_aboveMemoryLimit(t *testing.T) {
	checker, truncated := NewCloneChecker(), baseline.Pack[:len(baseline.Pack)-1]
	checker.memoryLimit = 4096
	require.NoError(t, checkClone(t, checker, baseline.Pack, FullClone))
	require.NoError(t, checkClone(t, checker, baseline.Pack, FullClone))
	require.ErrorIs(t, checkClone(t, checker, truncated, FullClone), ErrUnverified)
	require.ErrorIs(t, checkClone(t, checker, truncated, FullClone), ErrWrongAnswer)
}
