package proxy

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

func TestSpool_keepsAcceptedBytesWithinItsBudget(t *testing.T) {
	directory := t.TempDir()
	propertytest.Check(t, func(t *rapid.T) {
		budget := newSpoolBudget(directory, rapid.Int64Range(0, maxMemoryBytes).Draw(t, "maxFileBytes"))
		otherBytes := maxTotalMemoryBytes - rapid.Int64Range(0, maxMemoryBytes).Draw(t, "freeMemoryBytes")
		budget.memoryBytes.Store(otherBytes)
		s, expected := spool{budget: budget}, []byte{}
		for index, size := range rapid.SliceOfN(rapid.IntRange(0, maxMemoryBytes/2), 0, 8).Draw(t, "sizes") {
			data := bytes.Repeat([]byte{byte(index)}, size)
			if _, err := s.Write(data); err == nil {
				expected = append(expected, data...)
			} else {
				require.ErrorIs(t, err, errSpoolFull)
			}
			require.LessOrEqual(t, budget.fileBytes.Load(), budget.maxFileBytes)
			require.LessOrEqual(t, int64(len(s.memory)), max(maxTotalMemoryBytes-otherBytes, unbudgetedBytes))
		}
		actual, err := io.ReadAll(s.newReader())
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		s.reset()
		require.Equal(t, otherBytes, budget.memoryBytes.Load())
		require.Zero(t, budget.fileBytes.Load())
	})
}
