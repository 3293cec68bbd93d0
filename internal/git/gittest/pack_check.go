package gittest

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// DecodePack returns the objects of the pack that data starts with, and the bytes after it. It is stricter
// than git: no object may occur twice, and the base of each delta must be either an earlier entry, or
// an object of getClientObject that has no entry.
func DecodePack(t testing.TB, format object.Format, data []byte, getClientObject func(object.ID) (Object, bool)) (objects map[object.ID]Object, rest []byte) {
	t.Helper()
	objects, offset := map[object.ID]Object{}, pack.HeaderSize
	objectsByOffset, thinBases := map[int]Object{}, map[object.ID]bool{}
	for range binary.BigEndian.Uint32(data[pack.HeaderSize-4:]) {
		header, headerLength, err := pack.ParseEntryHeader(format, data[offset:])
		require.NoError(t, err)
		stream := bytes.NewReader(data[offset+headerLength:])
		inflater, err := zlib.NewReader(stream)
		require.NoError(t, err)
		decoded := Object{Type: object.Type(header.Kind)}
		decoded.Content, err = io.ReadAll(inflater)
		require.NoError(t, err)
		require.EqualValues(t, header.DataSize, len(decoded.Content))
		if header.Kind.IsDelta() {
			base, found := objects[header.BaseID]
			if header.Kind == pack.OffsetDelta {
				base, found = objectsByOffset[offset-int(header.BaseDistance)]
			} else if !found {
				base, found = getClientObject(header.BaseID)
				thinBases[header.BaseID] = true
			}
			require.True(t, found, "the base of the entry %+v at offset %d is neither earlier nor the client's", header, offset)
			var result bytes.Buffer
			require.NoError(t, pack.ApplyDelta(&result, base.Content, decoded.Content))
			decoded = Object{Type: base.Type, Content: result.Bytes()}
		}
		decoded.ID, err = format.ComputeID(decoded.Type, decoded.Content)
		require.NoError(t, err)
		_, isRepeated := objects[decoded.ID]
		require.False(t, isRepeated, "%s has two entries", decoded.ID)
		require.False(t, thinBases[decoded.ID], "%s follows a delta on it", decoded.ID)
		objects[decoded.ID], objectsByOffset[offset] = decoded, decoded
		offset = len(data) - stream.Len()
	}
	end := offset + format.Size()
	require.Equal(t, pack.AppendChecksum(data[:offset:offset], format)[offset:], data[offset:end], "pack checksum")
	return objects, data[end:]
}
