package model

// LFSMode is the setting require_lfs_objects. It needs cluster version 5.
type LFSMode uint8

const (
	// LFSUnset is LFSOptional until the first upload, which makes it LFSRequired.
	LFSUnset LFSMode = iota
	// LFSRequired rejects a write that adds a pointer to an object that the repository lacks.
	LFSRequired
	// LFSOptional accepts any pointer.
	LFSOptional
)

// Advance returns the mode after change.
func (m LFSMode) Advance(change *Change) LFSMode {
	if m == LFSUnset && change.HasLFSUpload {
		return LFSRequired
	}
	return m
}

// IsZero lets another package omit the value from a message.
func (m LFSMode) IsZero() bool { return m == LFSUnset }
