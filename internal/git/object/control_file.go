package object

import "bytes"

// ControlFiles is a set of the files whose content a Git client interprets. One entry name
// can be an alias of several.
type ControlFiles uint8

// The control files.
const (
	Gitmodules ControlFiles = 1 << iota
	Gitattributes
)

const (
	// maxGitmodulesBytes bounds the memory of the parser. Git's limit is 512 MiB.
	maxGitmodulesBytes = 8 << 20
	// The limits of Git's attribute parser.
	maxGitattributesBytes     = 100 << 20
	maxGitattributesLineBytes = 2047
)

// GetControlFiles returns the control files as which a client may read the entry's blob.
func (e *TreeEntry) GetControlFiles() ControlFiles {
	if e.Mode&modeTypeMask != ModeFile&modeTypeMask || len(e.Name) == 0 || isOrdinaryName(e.Name) {
		return 0
	}
	return findControlFiles(e.Name)
}

func findControlFiles(name []byte) (files ControlFiles) {
	if dotGitmodules.isAlias(name) {
		files |= Gitmodules
	}
	if dotGitattributes.isAlias(name) {
		files |= Gitattributes
	}
	return files
}

// checkMode checks an entry whose name is an alias of files. Git does not follow a symbolic
// link at .gitattributes.
func (files ControlFiles) checkMode(entry *TreeEntry) *Violation {
	isBlob := entry.Mode.GetType() == TypeBlob
	switch {
	case files&Gitmodules != 0 && entry.Mode&modeTypeMask == ModeSymlink:
		return newViolation("gitmodulesSymlink", "entry %.100q must not be a symbolic link", string(entry.Name))
	case files&Gitmodules != 0 && !isBlob:
		return newViolation("gitmodulesBlob", "entry %.100q must be a file", string(entry.Name))
	case files&Gitattributes != 0 && !isBlob:
		return newViolation("gitattributesBlob", "entry %.100q must be a file", string(entry.Name))
	}
	return nil
}

// CheckSize checks a blob of size bytes, and reports whether it also needs CheckContent.
func (files ControlFiles) CheckSize(size int64) (violation *Violation, needsContent bool) {
	switch {
	case files&Gitmodules != 0 && size > maxGitmodulesBytes:
		return newViolation("gitmodulesLarge", ".gitmodules has %d bytes, the maximum is %d", size, maxGitmodulesBytes), false
	case files&Gitattributes != 0 && size > maxGitattributesBytes:
		return newViolation("gitattributesLarge", ".gitattributes has %d bytes, the maximum is %d", size, maxGitattributesBytes), false
	}
	return nil, files&Gitmodules != 0 || size > maxGitattributesLineBytes
}

// CheckContent checks a blob that has passed CheckSize.
func (files ControlFiles) CheckContent(content []byte) *Violation {
	if files&Gitattributes != 0 {
		text, _, _ := bytes.Cut(content, []byte{0})
		for line := range bytes.SplitSeq(text, []byte("\n")) {
			if len(line) > maxGitattributesLineBytes {
				return newViolation("gitattributesLineLength", ".gitattributes has a line of %d bytes, the maximum is %d", len(line), maxGitattributesLineBytes)
			}
		}
	}
	if files&Gitmodules != 0 {
		return checkGitmodules(content)
	}
	return nil
}
