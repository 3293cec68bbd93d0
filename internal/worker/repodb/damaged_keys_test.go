package repodb

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

func TestCheckpoint_refusesDamagedKeyColumns(t *testing.T) {
	for _, statement := range []string{
		`UPDATE packs SET ordinal = ordinal + 64 WHERE added_seq = 3`,
		`UPDATE refs SET name = CAST('refs/heads/9' AS BLOB) WHERE added_seq = (SELECT min(added_seq) FROM refs)`,
		`UPDATE refs SET retired_seq = retired_seq + 64 WHERE retired_seq < 12`,
		`UPDATE versions SET seq = 0 WHERE seq = 1`,
	} {
		h := newHistory(t, 1, 40, 20, 5)
		require.NoError(t, h.checkpoint(1, 12))
		require.NoError(t, withDatabase(GetPath(h.directory, h.repo), writeParameters, h.repo, false, func(db *database) error {
			_, err := db.executeStatement(statement)
			return err
		}))
		require.Equal(t, status.Corrupt, status.GetCode(h.checkpoint(13, 40)), statement)
	}
}

func TestCheckpoint_flippedBitGivesNoWrongLayer(t *testing.T) {
	prerequisite.SkipIfShort(t)
	h, random := newHistory(t, 1, 40, 20, 5), rand.New(rand.NewPCG(1, 2))
	require.NoError(t, h.checkpoint(1, 8, 4))
	intact, detectedCount := h.readFile(), 0
	for offset := (refsRootPage - 1) * pageSize; offset < len(intact); offset++ {
		if intact[offset] == 0 {
			continue
		}
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1 << random.IntN(8)
		h.writeFile(damaged)
		if h.checkpoint(9, 40, 4) != nil || h.compareVersion(4) != nil || h.compareVersion(40) != nil {
			detectedCount++
		}
	}
	require.Greater(t, detectedCount, 100)
}

func TestLoad_flippedVersionBitIsCorrupt(t *testing.T) {
	h := newHistory(t, 1, 5, 20, 5)
	require.NoError(t, h.checkpoint(1, 5))
	content := h.readFile()
	for bit := range 8 {
		content[63] = initialSchemaVersion ^ 1<<bit
		h.writeFile(content)
		require.Equal(t, status.Corrupt, status.GetCode(h.compareVersion(5)), "bit %d", bit)
		require.NoError(t, CheckSchemaVersion(h.directory, h.repo), "bit %d", bit)
	}
}

func TestCheckVersions_missingPinnedVersionIsCorrupt(t *testing.T) {
	h := newHistory(t, 1, 40, 20, 5)
	require.NoError(t, h.checkpoint(1, 40, 4))
	require.NoError(t, CheckVersions(h.directory, model.LayerID{Repo: h.repo}, []uint64{0, 4, 39, 40, 41}))
	require.Equal(t, status.Corrupt, status.GetCode(CheckVersions(h.directory, model.LayerID{Repo: h.repo}, []uint64{4, 5})))
}

func TestCheckpoint_keepsChunksWithDamagedKeyColumns(t *testing.T) {
	const pinnedSeq, lastSeq = 4, 60
	for _, statement := range []string{`UPDATE chunks SET ordinal = ordinal + 64`, `UPDATE chunks SET added_seq = added_seq + 64`} {
		h := newHistory(t, 1, lastSeq, 100_000, 6)
		require.NoError(t, h.checkpoint(1, pinnedSeq))
		require.NoError(t, withDatabase(GetPath(h.directory, h.repo), writeParameters, h.repo, false, func(db *database) error {
			_, err := db.executeStatement(statement)
			return err
		}))
		require.NoError(t, h.checkpoint(pinnedSeq+1, lastSeq, pinnedSeq))
		require.NotEmpty(t, h.listRowExtents(pinnedSeq))
		require.NoError(t, h.verify(lastSeq), statement)
	}
}

// A file that Verify accepts is copied to other replicas, so their checkpoints must be able to update it.
func TestVerify_acceptsNoFlippedBitThatBreaksACheckpoint(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const headerBytes = 100
	h := newHistory(t, 1, 40, 20, 5)
	require.NoError(t, h.checkpoint(1, 8, 4))
	intact := h.readFile()
	// Rows fill a page from its end, so the newest event comes first.
	eventsOffset := (eventsRootPage - 1) * pageSize
	eventsOffset += int(binary.BigEndian.Uint16(intact[eventsOffset+5:]))
	for bit := range 8 * (headerBytes + 4) {
		offset := bit / 8
		if offset >= headerBytes {
			offset += eventsOffset - headerBytes
		}
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1 << (bit % 8)
		h.writeFile(damaged)
		if h.verify(8) == nil {
			require.NoError(t, h.checkpoint(9, 40, 4), "bit %d of byte %d", bit%8, offset)
			require.NoError(t, h.verify(40), "bit %d of byte %d", bit%8, offset)
		}
	}
}
