package odb_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
)

func openStore(t *testing.T, data []byte) *odb.Store {
	return gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 0), data)
}

func TestStore_Open_streamsDeltaChainAboveTheReadLimit(t *testing.T) {
	const baseSize, repeatCount = 9_000_001, 3
	var builder gittest.PackBuilder
	builder.AddObject(object.TypeBlob, bytes.Repeat([]byte("abc"), 1000))
	builder.AddOffsetDelta(gittest.EncodeDelta(3000, 3000, "x"))
	builder.AddOffsetDelta(gittest.EncodeDelta(baseSize, repeatCount, "y"))
	store, location := openStore(t, builder.Encode()), odb.Location{Position: 2}

	_, err := store.Read(location)
	require.ErrorIs(t, err, odb.ErrTooLarge)
	reader, err := store.Open(location)
	require.NoError(t, err)
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	base := append(bytes.Repeat([]byte("abc"), baseSize/3), 'x')
	require.True(t, bytes.Equal(append(bytes.Repeat(base, repeatCount), 'y'), actual))
}

func TestStore_Read_reportsDamageAsServerError(t *testing.T) {
	var builder gittest.PackBuilder
	id := builder.AddObject(object.TypeBlob, []byte("content"))
	data := builder.Encode()
	store := openStore(t, data)
	data[len(data)-object.SHA1.Size()-1] ^= 1
	_, _, err := store.ReadObject(id)
	require.ErrorContains(t, err, "damaged")
	require.NotErrorIs(t, err, pack.ErrInvalid)
}
