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
