package pack

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/spill"
	"gitfleet/internal/support/status"
)

func TestIndex_WriteTo_detectsLostRecords(t *testing.T) {
	t.Parallel()
	commitHash, treeHash := bytes.Repeat([]byte{1}, 20), bytes.Repeat([]byte{2}, 20)
	builder := NewIndexBuilder(object.SHA1, 2, &spill.Space{MaxMemoryBytes: 1 << 20})
	defer builder.Release()
	builder.Add(commitHash, &Entry{Offset: HeaderSize, Type: object.TypeCommit})
	builder.AddCommit(0, 1, treeHash)
	builder.Add(treeHash, &Entry{Offset: 100, Type: object.TypeTree})
	index, err := builder.Finish(200, nil)
	require.NoError(t, err)
	for _, section := range [][]byte{index.ids, index.entries, index.commits} {
		_, err = index.WriteTo(io.Discard)
		require.NoError(t, err)
		original := bytes.Clone(section)
		clear(section)
		_, err = index.WriteTo(io.Discard)
		require.Equal(t, status.Inconsistent, status.GetCode(err))
		copy(section, original)
	}
}
