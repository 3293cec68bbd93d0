package durable

import (
	"fmt"
	"math"
	"math/bits"
)

// VersionError reports a file that a later release may have written. It is not damage: the file
// must not be removed, replaced or appended to.
type VersionError struct {
	Path                      string
	Version, SupportedVersion uint32
}

func (e *VersionError) Error() string {
	return fmt.Sprintf("%s has format version %d, expected %d or lower; run the release that wrote it", e.Path, e.Version, e.SupportedVersion)
}

// CheckVersion returns a *VersionError if version is above supportedVersion. It leaves these versions
// to the caller's check for damage: 0, those above 65535, and those that differ from a supported
// version in one bit. No checksum covers a version, and a release that writes a later one first
// raises the version of the data directory, which this release then does not open.
func CheckVersion(path string, version, supportedVersion uint32) error {
	if version <= supportedVersion || version > math.MaxUint16 {
		return nil
	}
	for supported := uint32(1); supported <= supportedVersion; supported++ {
		if bits.OnesCount32(version^supported) == 1 {
			return nil
		}
	}
	return &VersionError{path, version, supportedVersion}
}
