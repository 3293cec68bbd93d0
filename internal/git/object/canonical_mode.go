package object

// Canonicalize returns the mode that Git reports for m and writes when it rewrites the tree.
// Only the owner's execute bit of a file is significant, and an unknown type is a submodule.
func (m Mode) Canonicalize() Mode {
	switch fileType := m & modeTypeMask; {
	case fileType == ModeTree || fileType == ModeSymlink:
		return fileType
	case fileType != ModeFile&modeTypeMask:
		return ModeSubmodule
	case m&0o100 != 0:
		return ModeExecutable
	}
	return ModeFile
}
