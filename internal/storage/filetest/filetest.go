// Package filetest generates and damages extent content for tests.
package filetest

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// GenerateContent returns size pseudorandom bytes, which depend only on size.
func GenerateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(content) // It never fails.
	return content
}

// FlipBit inverts one bit of a file in place.
func FlipBit(t testing.TB, path string, offset int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	value := make([]byte, 1)
	_, err = file.ReadAt(value, offset)
	require.NoError(t, err)
	value[0] ^= 1
	_, err = file.WriteAt(value, offset)
	require.NoError(t, err)
}
