package workspace

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"gitfleet/internal/git/lfs"
)

// uploadLFSObjects lets git-lfs upload the objects to which commit and its history point. It precedes the push, which
// origin rejects if it requires LFS objects and lacks one. The result is false if git-lfs is installed and fails.
// Unless allowsIncomplete is set, it fails for an object that neither the clone nor origin has.
func (c *clone) uploadLFSObjects(commit string, allowsIncomplete bool) bool {
	git := c.git.withSettings(fmt.Sprint("lfs.allowincompletepush=", allowsIncomplete), "lfs.locksverify=false")
	if _, err := git.run("lfs", "push", "origin", commit); err == nil {
		return true
	}
	values, _ := c.getConfiguration() // The save has read it.
	_, err := git.run("lfs", "version")
	return err != nil && !values.hasFilter(lfsFilter)
}

// checkOutLFSContent writes the objects of the pointers in entries. It overrides each setting that would leave a pointer,
// and supplies the attribute, which the clone that saved may have had outside its working tree.
func (c *clone) checkOutLFSContent(git gitRunner, values configuration, entries []indexEntry, attributes map[string]fileAttributes) error {
	if len(entries) == 0 {
		return nil
	}
	attributesPath := filepath.Join(c.temporaryDirectory, "lfs-attributes")
	if err := os.WriteFile(attributesPath, []byte("* filter="+lfsFilter+"\n"), 0o666); err != nil {
		return err
	}
	for _, key := range []string{"filter.lfs.process", "filter.lfs.smudge"} {
		if before, after, isSkipped := strings.Cut(values[key], " --skip"); isSkipped { // git lfs install --skip-smudge
			git = git.withSettings(key + "=" + before + after)
		}
	}
	git = git.withVariables("GIT_LFS_SKIP_SMUDGE=0", "GIT_LFS_SKIP_DOWNLOAD_ERRORS=0").withSettings("core.attributesFile="+attributesPath,
		"filter.lfs.required=true", "lfs.fetchinclude=", "lfs.fetchexclude=", "lfs.skipdownloaderrors=false")
	// Another filter or a conversion would change the pointer, so such a file keeps it for smudgeLFSPointer.
	isConverted := func(entry indexEntry) bool {
		own := attributes[entry.path]
		return own.isConverted || own.filter != "" && own.filter != lfsFilter
	}
	if err := checkOutEntries(git, slices.DeleteFunc(slices.Clone(entries), isConverted)); err != nil {
		return err
	}
	for _, entry := range entries { // Other attributes take precedence over core.attributesFile.
		if err := smudgeLFSPointer(git, c.getPath(entry.path)); err != nil {
			return err
		}
	}
	return nil
}

// smudgeLFSPointer replaces the file at path with its object if it is an LFS pointer.
func smudgeLFSPointer(git gitRunner, path string) (err error) {
	pointer := readLFSPointer(path)
	if pointer == "" {
		return nil
	}
	if git.outputFile, err = os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0); err != nil {
		return err
	}
	_, err = git.withInput(pointer).run("lfs", "smudge", "--", path)
	return errors.Join(err, git.outputFile.Close())
}

// readLFSPointer returns the content of the file at path if that is an LFS pointer, and otherwise "".
func readLFSPointer(path string) string {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() < lfs.MinPointerBytes || info.Size() > lfs.MaxPointerBytes {
		return ""
	}
	content, _ := os.ReadFile(path) // Git reports an unreadable file.
	if _, isPointer := lfs.ParsePointer(content); !isPointer {
		return ""
	}
	return string(content)
}

// computeBlobID returns the id of a blob with content, and does not store it.
func (c *clone) computeBlobID(content string) string {
	blob := fmt.Appendf(nil, "blob %d\x00%s", len(content), content)
	if c.objectFormat == "sha256" {
		return fmt.Sprintf("%x", sha256.Sum256(blob))
	}
	return fmt.Sprintf("%x", sha1.Sum(blob))
}

// pointerFile is a file whose content is an LFS pointer that git-lfs has not written, as in an unpacked source
// archive. Its object may exist nowhere, and origin may reject such a blob, so the details hold its content.
type pointerFile struct{ mode, content, path string }

func (f pointerFile) encode() string {
	return f.mode + " " + hex.EncodeToString([]byte(f.content)) + "\t" + f.path
}

func parsePointerFile(value string) (f pointerFile, isValid bool) {
	value, f.path, _ = strings.Cut(value, "\t")
	f.mode, value, _ = strings.Cut(value, " ")
	content, err := hex.DecodeString(value)
	f.content = string(content)
	return f, err == nil && (f.mode == regularMode || f.mode == executableMode) && isWorkingTreePath(f.path)
}

func listPointerPaths(d details) (paths []string) {
	for _, value := range d[kindPointer] {
		file, _ := parsePointerFile(value)
		paths = append(paths, file.path)
	}
	return paths
}

// addPointerFiles returns the tree of commit with the pointer files of d.
func (c *clone) addPointerFiles(commit string, d details) (tree string, err error) {
	if len(d[kindPointer]) == 0 {
		return commit, nil
	}
	git, err := c.forkIndex(c.privateGit, "")
	if err != nil {
		return "", err
	}
	if _, err := git.run("read-tree", commit); err != nil {
		return "", err
	}
	var entries []indexEntry
	for _, value := range d[kindPointer] {
		file, _ := parsePointerFile(value)
		id, err := git.withInput(file.content).run("hash-object", "-w", "--stdin")
		if err != nil {
			return "", err
		}
		entries = append(entries, indexEntry{mode: file.mode, id: id, stage: "0", path: file.path})
	}
	if err := git.setIndexEntries(entries); err != nil {
		return "", err
	}
	return git.run("write-tree")
}
