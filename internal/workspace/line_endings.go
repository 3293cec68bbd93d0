package workspace

import (
	"bytes"
	"os"
	"slices"
)

// A file that a checkout has converted to CRLF is stored as its blob in the index, which origin usually has. A copy with
// CRLF would count against the quota. The details name these files, so the result depends on no setting of git.

// maxExpandedBytes bounds the memory for one such file.
const maxExpandedBytes = 256 << 20

func expandLineEndings(content []byte) []byte {
	return bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))
}

// isExpandedBlob reports whether the file name is exactly the blob id with CRLF in place of each LF.
func (c *clone) isExpandedBlob(name, id string) bool {
	if c.readFileVersion(name).size > maxExpandedBytes {
		return false
	}
	content, err := os.ReadFile(c.getPath(name))
	blob := bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n"))
	return err == nil && bytes.Equal(expandLineEndings(blob), content) && c.computeBlobID(string(blob)) == id
}

// expandFiles follows the checkout. It changes only regular files that the checkout has written.
func (r *restoration) expandFiles() error {
	root, err := os.OpenRoot(r.root)
	if err != nil {
		return err
	}
	defer root.Close()
	isExpanded := buildSet(r.savedDetails[kindCRLF])
	for _, entry := range r.savedFiles {
		if !isExpanded[entry.path] || !slices.Contains([]string{regularMode, executableMode}, entry.mode) {
			continue
		}
		content, err := root.ReadFile(entry.path)
		if err != nil {
			return err
		}
		if err := root.WriteFile(entry.path, expandLineEndings(content), 0o666); err != nil {
			return err
		}
	}
	return nil
}
