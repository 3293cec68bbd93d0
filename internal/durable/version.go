package durable

import (
	"fmt"
	"math"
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

// CheckVersion returns a *VersionError if version is above supportedVersion. No format uses
// version 0 or one above 65535, so those are left to the caller's check for damage.
func CheckVersion(path string, version, supportedVersion uint32) error {
	if version > supportedVersion && version <= math.MaxUint16 {
		return &VersionError{path, version, supportedVersion}
	}
	return nil
}
