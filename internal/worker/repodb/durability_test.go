package repodb

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

func TestDatabase_everyWriteIsDurable(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for name, testCase := range map[string]struct {
		storedSeq uint64
		write     func(h *history) error
	}{
		"first checkpoint": {0, func(h *history) error { return h.checkpoint(1, 2) }},
		"later checkpoint": {1, func(h *history) error { return h.checkpoint(2, 2) }},
		"preserve":         {0, func(h *history) error { return PreserveEffects(h.directory, h.newRequest(2, 2)) }},
		"append": {1, func(h *history) error {
			_, err := AppendEffects(h.directory, h.newRequest(2, 2))
			return err
		}},
		"create with journal and directory": {0, func(h *history) error {
			isCreated, err := CreateWithJournal(h.directory, h.newRequest(1, 2))
			require.True(h.t, isCreated || err != nil)
			return errors.Join(err, durable.SyncDirectory(GetShardDirectory(h.directory, h.repo.Shard())))
		}},
		"create with journal": {1, func(h *history) error {
			require.NoError(h.t, Remove(h.directory, h.repo))
			_, err := CreateWithJournal(h.directory, h.newRequest(1, 2))
			return errors.Join(err, durable.SyncDirectory(GetShardDirectory(h.directory, h.repo.Shard())))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			durabletest.RequireDurableOrError(t, func(directory string) func() error {
				h := newHistory(t, 1, 2, 100, 20)
				h.directory = directory
				if testCase.storedSeq > 0 {
					require.NoError(t, h.checkpoint(1, testCase.storedSeq))
				}
				return func() error { return testCase.write(h) }
			})
		})
	}
}

func TestCheckpoint_appendedPagesAreDurable(t *testing.T) {
	durabletest.RequireDurableOrError(t, func(directory string) func() error {
		h := newHistory(t, 1, 41, 20_000, 1000)
		h.directory = directory
		require.NoError(t, h.checkpoint(1, 40))
		return func() error { return h.checkpoint(41, 41) }
	})
}

func TestDecodeJournal_endsBeforeAFrameOfAnotherSeq(t *testing.T) {
	repo := model.NewRepoID(1)
	journal := appendFrames(encodeEmptyJournal(repo, 5), repo, trailer{seq: 5}, [][]byte{[]byte("sixth")})
	journal = appendFrames(journal, repo, trailer{seq: 7}, [][]byte{[]byte("eighth")})
	require.Equal(t, [][]byte{[]byte("sixth")}, decodeJournal(computeChecksumSeed(repo), journal, 5))
}

func TestCheckpoint_syncsAppendedPagesBeforeTheHeaderNamesThem(t *testing.T) {
	h := newHistory(t, 1, 41, 20_000, 1000)
	require.NoError(t, h.checkpoint(1, 40))
	header := h.readFile()[:sqlitefile.HeaderSize]
	durabletest.FailSyncs(t)
	require.Error(t, h.checkpoint(41, 41))
	require.Equal(t, header, h.readFile()[:sqlitefile.HeaderSize])
}
