package repodb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// history is a random sequence of effects with the expected layer after each.
type history struct {
	t         testing.TB
	directory string
	repo      model.RepoID
	effects   [][]byte
	layers    []*layer.Layer // by seq
	// rows has the bytes of the row extent of each effect that adds one, by seq.
	rows map[uint64][]byte
}

// newHistory adds packs of packBytes on average, and merges packs in one of mergeInterval effects.
// A pack above chunkBytes is a row extent.
func newHistory(t testing.TB, seed uint64, effectCount, packBytes, mergeInterval int) *history {
	h := &history{t: t, directory: filepath.Join(t.TempDir(), "data ?#%41"), repo: model.NewRepoID(1), layers: []*layer.Layer{{}}, rows: map[uint64][]byte{}}
	random := rand.New(rand.NewPCG(seed, 0))
	for seq := range uint64(effectCount) {
		current := h.layers[seq]
		added := &layer.Pack{Ordinal: int64(seq), Data: bytes.Repeat([]byte{byte(seq)}, packBytes*int(3+seq*7%5)/5), Index: []byte{1}}
		if len(added.Data) > chunkBytes {
			added.DataExtent = new(model.NewRowExtent(model.LayerID{Repo: h.repo, Seq: seq + 1, EffectID: seq + 1}, 0, int64(len(added.Data))))
			for offset := 0; offset < len(added.Data); offset += 1000 {
				added.Data[offset] = byte(random.Uint32())
			}
			h.rows[seq+1], added.Data = added.Data, nil
		}
		entry := layer.RefEntry{Ref: model.Ref{Name: fmt.Sprint("refs/heads/", random.IntN(5))}}
		if random.IntN(4) > 0 {
			entry.Ref.ID = object.NewID(fmt.Appendf(nil, "%020d", seq))
		} else {
			entry.HidesInherited = random.IntN(2) == 0
		}
		effect := layer.Effect{ID: seq + 1, ParentID: seq, AddedPacks: []*layer.Pack{added}, Changes: []layer.RefChange{{Entry: entry}}}
		if seq > 0 && random.IntN(mergeInterval) == 0 {
			added.Ordinal = current.Packs[random.IntN(len(current.Packs))/2].Ordinal
			effect.RetiredPacks = layer.OrdinalRange{Start: added.Ordinal, End: int64(seq)}
		}
		next, err := current.Apply([]layer.Effect{effect})
		require.NoError(t, err)
		h.effects, h.layers = append(h.effects, layer.Encode(&effect)), append(h.layers, next)
	}
	return h
}

func (h *history) newRequest(firstSeq, lastSeq uint64, pinnedSeqs ...uint64) *actorapi.CheckpointRequest {
	request := &actorapi.CheckpointRequest{Repo: h.repo, FirstSeq: firstSeq, Effects: h.effects[firstSeq-1 : lastSeq], PinnedSeqs: pinnedSeqs, ClusterVersion: model.ClusterVersion3}
	for seq := firstSeq; seq <= lastSeq; seq++ {
		if h.rows[seq] != nil {
			request.RowIndexes = append(request.RowIndexes, actorapi.SeqIndex{Seq: seq})
		}
	}
	return request
}

func (h *history) readRows(extent model.Extent) ([]byte, error) {
	seq, _ := extent.GetRowKey()
	return h.rows[seq], nil
}

func (h *history) checkpoint(firstSeq, lastSeq uint64, pinnedSeqs ...uint64) error {
	return Checkpoint(h.directory, h.newRequest(firstSeq, lastSeq, pinnedSeqs...), h.readRows)
}

// compareVersion fails the test if the database returns a wrong layer, and returns its error otherwise.
func (h *history) compareVersion(seq uint64) error {
	loaded, err := Load(nil, h.directory, model.LayerID{Repo: h.repo, Seq: seq}, seq)
	if err == nil {
		require.Equal(h.t, layer.Encode(h.layers[seq].GetContents()), layer.Encode(loaded.GetContents()), "seq %d", seq)
	}
	return err
}

func (h *history) verify(seq uint64) error {
	return Verify(h.directory, model.LayerID{Repo: h.repo, Seq: seq})
}

func (h *history) readFile() []byte {
	content, err := os.ReadFile(GetPath(h.directory, h.repo))
	require.NoError(h.t, err)
	return content
}

func (h *history) writeFile(content []byte) {
	require.NoError(h.t, Remove(h.directory, h.repo))
	require.NoError(h.t, os.WriteFile(GetPath(h.directory, h.repo), content, 0o600))
}

func TestCheckpoint_servesPinnedAndRecentVersions(t *testing.T) {
	const effectCount = 600
	for seed := range uint64(5) {
		h, random := newHistory(t, seed, effectCount, 100, 20), rand.New(rand.NewPCG(seed, 1))
		var pinnedSeqs []uint64
		for storedSeq := uint64(0); storedSeq < effectCount; {
			lastSeq := min(effectCount, storedSeq+1+random.Uint64N(150))
			pinnedSeqs = slices.DeleteFunc(pinnedSeqs, func(uint64) bool { return random.IntN(4) == 0 })
			pinnedSeqs = append(pinnedSeqs, storedSeq+1+random.Uint64N(lastSeq-storedSeq))
			require.NoError(t, h.checkpoint(1+random.Uint64N(storedSeq+1), lastSeq, pinnedSeqs...))
			storedSeq = lastSeq
			require.NoError(t, h.verify(storedSeq))
			for seq := uint64(1); seq <= storedSeq; seq++ {
				if seq+housekeeping.RecentVersionCount > storedSeq || slices.Contains(pinnedSeqs, seq) {
					require.NoError(t, h.compareVersion(seq))
				} else if seq%16 == 0 {
					require.Equal(t, status.Unavailable, status.GetCode(h.compareVersion(seq)))
				}
			}
		}
	}
}

func TestCheckpoint_olderRequestKeepsLaterPins(t *testing.T) {
	h := newHistory(t, 1, 500, 100, 20)
	require.NoError(t, h.checkpoint(1, 500, 200))
	require.NoError(t, h.checkpoint(1, 150))
	require.NoError(t, h.compareVersion(200))
	require.NoError(t, h.compareVersion(500))
}

func TestCheckpoint_releasedPinsFreeDisk(t *testing.T) {
	h := newHistory(t, 1, 1000, 10_000, 5)
	var pinnedSeqs []uint64
	for seq := range uint64(999) {
		pinnedSeqs = append(pinnedSeqs, seq+1)
	}
	require.NoError(t, h.checkpoint(1, 1000, pinnedSeqs...))
	pinnedSize := len(h.readFile())
	require.NoError(t, h.checkpoint(1001, 1000))
	require.Less(t, len(h.readFile()), pinnedSize/8)
	require.NoError(t, h.compareVersion(1000))
}

func TestCheckpoint_missingOrOldDatabaseIsCorrupt(t *testing.T) {
	h := newHistory(t, 1, 10, 100, 20)
	for range 2 {
		for _, err := range []error{h.checkpoint(7, 10), h.compareVersion(6), h.verify(6)} {
			require.Equal(t, status.Corrupt, status.GetCode(err), err)
		}
		require.NoError(t, h.checkpoint(1, 5))
	}
}

func TestCheckpoint_replacesInterruptedCopy(t *testing.T) {
	h := newHistory(t, 1, 10, 100, 20)
	require.NoError(t, h.checkpoint(1, 5))
	temporaryPath := GetPath(h.directory, h.repo) + temporarySuffix
	require.NoError(t, os.WriteFile(temporaryPath, []byte("partial"), 0o600))
	require.NoError(t, h.checkpoint(6, 10))
	require.NoError(t, h.compareVersion(10))
	require.NoFileExists(t, temporaryPath)
}

func TestLoad_damageIsHarmlessOrCorrupt(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const lastSeq = 12
	h := newHistory(t, 1, lastSeq, 20, 5)
	require.NoError(t, h.checkpoint(1, lastSeq-3))
	require.True(t, h.appendEffects(lastSeq-2, lastSeq))
	intact, random, detectedCount := h.readFile(), rand.New(rand.NewPCG(1, 2)), 0
	for offset, value := range intact {
		if value == 0 && random.IntN(100) > 0 {
			continue
		}
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1 << random.IntN(8)
		h.writeFile(damaged)
		for _, seq := range []uint64{lastSeq / 2, lastSeq} {
			if err := h.compareVersion(seq); err != nil {
				detectedCount++
				require.Equal(t, status.Corrupt, status.GetCode(err), "offset %d: %v", offset, err)
				require.Equal(t, status.Corrupt, status.GetCode(h.verify(lastSeq)), "offset %d: %v", offset, err)
			}
		}
	}
	require.Greater(t, detectedCount, 100)

	other := newHistory(t, 1, lastSeq, 20, 5)
	require.NoError(t, other.checkpoint(1, lastSeq))
	for _, content := range [][]byte{nil, intact[:len(intact)/2], other.readFile()} {
		h.writeFile(content)
		require.Equal(t, status.Corrupt, status.GetCode(h.compareVersion(lastSeq)))
		require.Equal(t, status.Corrupt, status.GetCode(h.checkpoint(lastSeq, lastSeq)))
	}
}

func TestReadEvents_expiredCursorIsInvalid(t *testing.T) {
	const lastSeq = housekeeping.RetainedEventCount + 10
	h := newHistory(t, 1, lastSeq, 1, 5)
	require.NoError(t, h.checkpoint(1, lastSeq))
	var seqs []uint64
	collect := func(event model.RefEvent) bool {
		seqs = append(seqs, event.Seq)
		return len(seqs) < 3
	}
	require.NoError(t, ReadEvents(nil, h.directory, h.repo, 10, lastSeq, collect))
	require.Equal(t, []uint64{11, 12, 13}, seqs)
	err := ReadEvents(nil, h.directory, h.repo, 9, lastSeq, collect)
	require.Equal(t, status.Invalid, status.GetCode(err))
	require.ErrorContains(t, err, "the oldest retained cursor is 10")
}

func TestDatabase_laterVersionIsNeitherCorruptNorChanged(t *testing.T) {
	h := newHistory(t, 1, 6, 20, 5)
	require.NoError(t, h.checkpoint(1, 5))
	content := h.readFile()
	binary.BigEndian.PutUint32(content[60:], 99)
	content[20] = 8 // A later release may reserve bytes in each page.
	h.writeFile(content)
	_, appendErr := AppendEffects(h.directory, h.newRequest(6, 6))
	for _, err := range []error{h.compareVersion(5), h.verify(5), h.checkpoint(6, 6), h.checkpoint(1, 6), appendErr} {
		require.ErrorContains(t, err, GetPath(h.directory, h.repo)+" has format version 99")
		require.NotEqual(t, status.Corrupt, status.GetCode(err))
	}
	require.Equal(t, content, h.readFile())
}

func TestNeedsPruning_waitsForAShareOfThePins(t *testing.T) {
	const lastSeq = 200
	h := newHistory(t, 1, lastSeq, 100, 5)
	var pinnedSeqs []uint64
	for seq := range uint64(100) {
		pinnedSeqs = append(pinnedSeqs, seq+1)
	}
	needsPruning := func(pinnedSeqs []uint64) bool {
		isDue, err := NeedsPruning(h.directory, h.newRequest(lastSeq+1, lastSeq, pinnedSeqs...))
		require.NoError(t, err)
		return isDue
	}
	require.NoError(t, h.checkpoint(1, lastSeq-5, pinnedSeqs...))
	require.True(t, h.appendEffects(lastSeq-4, lastSeq))
	// The journal has made 5 more versions of the tables unused.
	require.False(t, needsPruning(pinnedSeqs[15:]))
	require.True(t, needsPruning(pinnedSeqs[16:]))
	require.NoError(t, h.checkpoint(lastSeq+1, lastSeq, pinnedSeqs[99:]...))
	require.False(t, needsPruning(pinnedSeqs[99:]))
	require.True(t, needsPruning(nil))
}

func TestNeedsPruning_countsVersionsThatTheJournalSupersedes(t *testing.T) {
	h := newHistory(t, 1, 60, 100, 5)
	require.NoError(t, h.checkpoint(1, 40))
	require.True(t, h.appendEffects(41, 60))
	isDue, err := NeedsPruning(h.directory, h.newRequest(61, 60))
	require.NoError(t, err)
	require.True(t, isDue)
}
