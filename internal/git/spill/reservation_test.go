package spill

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffer_failsIfTheDiskRefusesAReservation(t *testing.T) {
	errFull := errors.New("the disk is full")
	space := &Space{Directory: t.TempDir(), MaxDiskBytes: 1 << 30, ReserveBytes: func(size, heldBytes int64) error {
		if heldBytes+size > 1<<20 {
			return errFull
		}
		return nil
	}}
	buffer := space.NewBuffer(0)
	for range 512 {
		buffer.Append(make([]byte, 4<<10))
	}
	_, err := buffer.Map()
	require.ErrorIs(t, err, errFull)
	buffer.Release()
	requireUnused(t, space)
}
