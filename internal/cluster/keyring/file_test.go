package keyring

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestReplaceFile_keepsAnySecretAndRefusesEveryPartialCopy(t *testing.T) {
	path, secret := filepath.Join(t.TempDir(), "secret"), bytes.Repeat([]byte("{\xff\nbinary"), 5)
	require.NoError(t, os.WriteFile(path, secret, 0o600))
	require.NoError(t, os.Chmod(path, 0o640))
	keys, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, New(secret), keys)
	keys.AddKey(api.KeyKindSecret, time.Hour)
	require.NoError(t, keys.ReplaceFile(path))
	loaded, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, keys, loaded)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o640, info.Mode())

	for size := info.Size() - 2; size >= 0; size-- {
		require.NoError(t, os.Truncate(path, size))
		_, err := ReadFile(path)
		require.Error(t, err, "the first %d bytes", size)
	}
}

func TestReadFile_refusesZeroBytesAndUTF16(t *testing.T) {
	var utf16Content []byte
	for _, character := range []byte(`{` + versionField + `: 1, "keys": {}}`) {
		utf16Content = append(utf16Content, character, 0)
	}
	for expectedMessage, content := range map[string][]byte{"zero bytes": make([]byte, 65), "UTF-16": utf16Content} {
		path := filepath.Join(t.TempDir(), "secret")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, err := ReadFile(path)
		require.ErrorContains(t, err, expectedMessage)
	}
}
