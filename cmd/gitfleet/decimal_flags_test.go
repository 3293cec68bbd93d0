package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIntegerFlag_withALeadingZeroIsDecimal(t *testing.T) {
	command, _, err := newRootCommand().Find([]string{"backup", "delete"})
	require.NoError(t, err)
	require.NoError(t, command.ParseFlags([]string{"--keep=010"}))
	require.Equal(t, "10", command.Flag("keep").Value.String())
}
