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

// maxConsecutiveVersion is the last version up to which a format may use every number.
const maxConsecutiveVersion = 15

// CheckVersion returns a *VersionError if version is above supportedVersion. It leaves the versions
// that no format uses to the caller's check for damage: 0, those above 65535, and those that result
// from a flipped bit above maxConsecutiveVersion in a supported version. No checksum covers a version.
func CheckVersion(path string, version, supportedVersion uint32) error {
	if version <= supportedVersion || version > math.MaxUint16 {
		return nil
	}
	lowBits := version & maxConsecutiveVersion
	if 1 <= lowBits && lowBits <= supportedVersion && bits.OnesCount32(version-lowBits) == 1 {
		return nil
	}
	return &VersionError{path, version, supportedVersion}
}
