package spill

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/tempfile"
)

const damagedFileBytes = 1 << 20

// newSpilledBuffer returns a buffer in a file, and resets the damage of the process when the test ends.
func newSpilledBuffer(t *testing.T) (buffer *Buffer, content []byte) {
	require.NoError(t, VerifyReads())
	content = filetest.GenerateContent(damagedFileBytes)
	buffer = (&Space{Directory: t.TempDir(), MaxDiskBytes: 1 << 30}).NewBuffer(damagedFileBytes)
	buffer.Append(content)
	t.Cleanup(func() {
		buffer.Release()
		process.damage = nil
	})
	return buffer, content
}

func clearPage(t *testing.T, buffer *Buffer) {
	_, err := unix.Pwrite(buffer.file.GetDescriptor(), make([]byte, 4096), damagedFileBytes/2)
	require.NoError(t, err)
}

func TestVerifyReads_detectsAPageLostWhileMapped(t *testing.T) {
	buffer, _ := newSpilledBuffer(t)
	_, err := buffer.Map()
	require.NoError(t, err)
	clearPage(t, buffer)
	buffer.Release()
	require.ErrorIs(t, VerifyReads(), tempfile.ErrDamaged)
	require.ErrorIs(t, VerifyReads(), tempfile.ErrDamaged, "a concurrent call may have used the same value")
}

func TestBuffer_MapWritable_detectsAnEarlierLoss(t *testing.T) {
	buffer, _ := newSpilledBuffer(t)
	clearPage(t, buffer)
	_, err := buffer.MapWritable()
	require.ErrorIs(t, err, tempfile.ErrDamaged)
}

func TestNewReader_returnsNoWrongByte(t *testing.T) {
	buffer, expected := newSpilledBuffer(t)
	content, err := buffer.Map()
	require.NoError(t, err)
	reader := NewReader(content, buffer)
	clearPage(t, buffer)
	actual, err := io.ReadAll(reader)
	require.ErrorIs(t, err, tempfile.ErrDamaged)
	require.True(t, bytes.Equal(expected[:damagedFileBytes/2], actual))
	require.NoError(t, reader.Close())
	require.ErrorIs(t, VerifyReads(), tempfile.ErrDamaged)
}

// The kernel reports a failed writeback once, to whichever call asks first.
func TestVerifyReads_keepsAWritebackError(t *testing.T) {
	for name, takeError := range map[string]func(*Buffer){
		"open":     func(*Buffer) { _ = VerifyReads() },
		"released": (*Buffer).Release,
		"appending": func(buffer *Buffer) {
			large := buffer.space.NewBuffer(maxDirtyBytes + 1)
			large.Append(make([]byte, 2*writebackBytes))
			_, err := large.Map()
			require.ErrorIs(t, err, unix.EIO)
			t.Cleanup(large.Release)
		},
	} {
		t.Run(name, func(t *testing.T) {
			buffer, _ := newSpilledBuffer(t)
			_, err := buffer.MapWritable()
			require.NoError(t, err)
			restore := durabletest.FailWritebacks(t)
			takeError(buffer)
			restore()
			require.ErrorIs(t, VerifyReads(), unix.EIO)
		})
	}
}

func TestNewCheckedArray_detectsALostPage(t *testing.T) {
	for name, isOverwritten := range map[string]bool{"left": false, "overwritten": true} {
		t.Run(name, func(t *testing.T) {
			other, _ := newSpilledBuffer(t)
			for _, isLost := range []bool{false, true} {
				require.NoError(t, VerifyReads())
				elements, buffer, err := NewCheckedArray[uint32](other.space, damagedFileBytes/4)
				require.NoError(t, err)
				storeAll := func() {
					for index := range elements {
						Store(buffer, &elements[index], uint32(index))
					}
				}
				storeAll()
				if isLost {
					clearPage(t, buffer)
				}
				if isOverwritten {
					storeAll()
				}
				buffer.Release()
			}
			require.ErrorIs(t, VerifyReads(), tempfile.ErrDamaged)
		})
	}
}

func TestBuffer_MapWritable_detectsALaterSilentChange(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		buffer, content := newSpilledBuffer(t)
		data, err := buffer.MapWritable()
		require.NoError(t, err)
		if isDamaged {
			filetest.FlipBit(t, fmt.Sprint("/proc/self/fd/", buffer.file.GetDescriptor()), damagedFileBytes/2)
		}
		for offset := 0; offset+13 < len(data); offset += 11 {
			buffer.Overwrite(data[offset:], content[offset+1:][:13])
		}
		buffer.Release()
		require.Equal(t, isDamaged, errors.Is(VerifyReads(), tempfile.ErrDamaged))
	}
}
