package packstream

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/socket"
)

// fileConn is a socket that counts the bytes that it sends from files.
type fileConn struct {
	*socket.Conn
	fileBytes int
}

func (*fileConn) CanSendFile() bool { return true }

func (c *fileConn) SendFile(file *os.File, offset int64, length int) error {
	c.fileBytes += length
	return c.Conn.SendFile(file, offset, length)
}

// receivePack returns the response to plan, and how much of it was sent from a file.
func (f *fixture) receivePack(t *testing.T, plan *model.Plan, sideBand, usesSendFile bool) (response []byte, fileBytes int) {
	var received bytes.Buffer
	writer, finish := connectSocket(t, &received)
	conn := &fileConn{Conn: socket.Wrap(writer.(net.Conn))}
	if usesSendFile {
		writer = conn
	}
	_, err := f.sendPlan(plan, writer, sideBand)
	require.NoError(t, err)
	finish()
	return received.Bytes(), conn.fileBytes
}

// writeHotPack requests plan until it has a file.
func (f *fixture) writeHotPack(t *testing.T, plan *model.Plan, sideBand bool) {
	for range hotRequestCount {
		_, err := f.sendPlan(plan, io.Discard, sideBand)
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return !f.hotPacks.isWriting.Load() }, time.Minute, time.Millisecond)
}

func TestStream_Send_hotPacksEqualStreamedPacks(t *testing.T) {
	f, content := newFixture(t), filetest.GenerateContent(3*bufferBytes)
	base := *f.writePlan(t, content, true)
	plans := []model.Plan{base, base, base, base}
	plans[1].ObjectCount++
	plans[2].Segments = []model.Segment{base.Segments[0], {Inline: []byte("a")}}
	plans[3].Segments = []model.Segment{base.Segments[0], {Inline: []byte("b")}}
	for _, plan := range plans {
		for _, sideBand := range []bool{false, true} {
			f.writeHotPack(t, &plan, sideBand)
			for _, usesSendFile := range []bool{false, true} {
				response, fileBytes := f.receivePack(t, &plan, sideBand, usesSendFile)
				require.True(t, bytes.Equal(encodePlan(&plan, [][]byte{content}, sideBand), response))
				require.Equal(t, usesSendFile, fileBytes == len(response))
			}
		}
	}
}

func TestStream_Send_continuesAfterDamageInHotPack(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for name, damage := range map[string]func(*os.File) error{
		"overwritten": func(file *os.File) error {
			_, err := file.WriteAt([]byte("damage"), 2*bufferBytes+100)
			return err
		},
		"truncated": func(file *os.File) error { return file.Truncate(bufferBytes) },
		"removed":   func(file *os.File) error { return os.Remove(file.Name()) },
	} {
		for _, usesSendFile := range []bool{false, true} {
			f, content := newFixture(t), filetest.GenerateContent(4*bufferBytes)
			plan := f.writePlan(t, content, true)
			f.writeHotPack(t, plan, true)
			expected, _ := f.receivePack(t, plan, true, usesSendFile)
			for cached := range f.hotPacks.packs.Values() {
				hotFile, err := f.cache.Acquire(cached.extent)
				require.NoError(t, err)
				hotFile.Release()
				file, err := os.OpenFile(hotFile.Path(), os.O_WRONLY, 0)
				require.NoError(t, err)
				// The change time has the resolution of a scheduler tick.
				for written := readModificationTime(t, file); readModificationTime(t, file).Equal(written); {
					_, err = file.WriteAt(expected[:1], 0)
					require.NoError(t, err)
				}
				require.NoError(t, damage(file))
				require.NoError(t, file.Close())
			}
			response, fileBytes := f.receivePack(t, plan, true, usesSendFile)
			require.True(t, bytes.Equal(expected, response), name)
			require.Less(t, fileBytes, len(response), name)
		}
	}
}

// Like damage on the device, the second write to a mapped page leaves the file's change time as it is.
func TestStream_Send_detectsDamageJustAfterTheVerificationOfAHotPack(t *testing.T) {
	f := newFixture(t)
	plan := f.writePlan(t, filetest.GenerateContent(4*bufferBytes), true)
	f.writeHotPack(t, plan, true)
	cached := slices.Collect(f.hotPacks.packs.Values())
	require.Len(t, cached, 1)
	hotFile, err := f.cache.Acquire(cached[0].extent)
	require.NoError(t, err)
	defer hotFile.Release()
	file, err := os.OpenFile(hotFile.Path(), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := syscall.Mmap(int(file.Fd()), 0, bufferBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, syscall.Munmap(mapping)) }()
	copy(mapping, bytes.Clone(mapping))

	expected, _ := f.receivePack(t, plan, true, true)
	mapping[100] ^= 1
	response, _ := f.receivePack(t, plan, true, true)
	require.True(t, bytes.Equal(expected, response))
}

func readModificationTime(t *testing.T, file *os.File) time.Time {
	info, err := file.Stat()
	require.NoError(t, err)
	return info.ModTime()
}
