package placement

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"

	"gitfleet/internal/storage/durable"
)

// A map file is a CRC-32 of the remaining bytes, the format version, and a storedMap.
const (
	mapFileVersion    = 1
	mapFileHeaderSize = crc32.Size + 1
)

func writeMapFile(path string, stored *storedMap) error {
	data, err := stored.MarshalMsg([]byte{crc32.Size: mapFileVersion})
	if err != nil {
		return fmt.Errorf("encode map version %d: %w", stored.Map.Version, err)
	}
	binary.BigEndian.PutUint32(data, crc32.ChecksumIEEE(data[crc32.Size:]))
	return durable.WriteFile(path, data)
}

// readMapFile returns a zero storedMap if path does not exist or fails its checksum.
// The node then behaves as with an empty disk, and gets the map from its peers.
func readMapFile(path string) (*storedMap, error) {
	stored := &storedMap{}
	data, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return stored, nil
	case err != nil:
		return nil, err
	case len(data) < mapFileHeaderSize || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]):
		slog.Warn("ignoring a map file that fails its checksum", "path", path)
		return stored, nil
	case data[crc32.Size] != mapFileVersion:
		return nil, fmt.Errorf("map file %s has format version %d, expected %d", path, data[crc32.Size], mapFileVersion)
	}
	if _, err := stored.UnmarshalMsg(data[mapFileHeaderSize:]); err != nil {
		return nil, fmt.Errorf("decode map file %s: %w", path, err)
	}
	return stored, nil
}
