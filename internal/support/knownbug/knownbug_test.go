package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type errorCounter struct {
	testing.TB
	errorCount int
}

func (c *errorCounter) Errorf(string, ...any) { c.errorCount++ }

func TestExpectFailure_failsOnlyIfCheckPasses(t *testing.T) {
	for isCorrect, expectedCount := range map[bool]int{false: 0, true: 1} {
		counter := &errorCounter{TB: t}
		ExpectFailure(counter, "example", func(t require.TestingT) { require.True(t, isCorrect) })
		require.Equal(t, expectedCount, counter.errorCount)
	}
}
