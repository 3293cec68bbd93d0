package content

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actor"
)

const (
	archiveBufferBytes = 64 << 10
	// maxSharedArchiveBytes is the largest uncompressed archive that a shared worker writes.
	maxSharedArchiveBytes = 2 << 20
	// compressorBytes is the state of a gzip writer.
	compressorBytes = 1 << 20
	tarBlockBytes   = 512
)

// sendArchive streams a directory as tar.gz. Equal requests give equal bytes.
func (r *request) sendArchive() error {
	if err := validateArchivePrefix(r.query.Get("prefix")); err != nil {
		return err
	}
	source, root, err := r.resolveTypedPath(r.query.Get("ref"), object.TypeTree)
	if err != nil {
		return err
	}
	if err := r.checkLFSObjects(root); err != nil {
		return err
	}
	r.pinRevisions(map[string]odb.Location{"ref": source})
	options := actor.ArchiveOptions{Prefix: r.query.Get("prefix"), ModifiedAt: r.getModificationTime(source)}
	size, err := r.measureArchive(root, options, maxSharedArchiveBytes)
	if !r.account.IsLimited() {
		// The LFS objects of a tree differ between repositories, so an archive with them is not cached.
		if followsPointers, _ := r.parseFlag("lfs"); errors.Is(err, budget.ErrOverLimit) && !followsPointers {
			return r.sendLargeArchive(root, options)
		}
		return r.writeArchive(r, root, options)
	}
	// A charge may be refused at any file, so a shared worker sends only a complete archive.
	if err == nil {
		err = r.account.Charge(compressorBytes + 2*size)
	}
	var archive bytes.Buffer
	if err == nil {
		err = r.writeArchive(&archive, root, options)
	}
	if err == nil {
		_, err = archive.WriteTo(r)
	}
	return err
}

// validateArchivePrefix refuses a prefix with which an extraction could write outside its directory or into .git.
func validateArchivePrefix(prefix string) error {
	const maxPrefixBytes = 1024
	isInvalid := func(component string) bool {
		return component != "" && component != "." && object.ValidateEntryName([]byte(component)) != nil
	}
	if len(prefix) > maxPrefixBytes || strings.HasPrefix(prefix, "/") || strings.Contains(prefix, "\x00") ||
		slices.ContainsFunc(strings.Split(prefix, "/"), isInvalid) {
		return status.Errorf(status.Invalid, `prefix is %.100q: expected a relative path of at most %d bytes without ".." or ".git", such as "package/"`, prefix, maxPrefixBytes)
	}
	return nil
}

func (r *request) writeArchive(destination io.Writer, root object.ID, options actor.ArchiveOptions) error {
	output := bufio.NewWriterSize(destination, archiveBufferBytes)
	compressor, _ := gzip.NewWriterLevel(output, gzip.BestSpeed) // The level is valid.
	archive := archiveWriter{request: r, tar: tar.NewWriter(compressor), buffer: make([]byte, archiveBufferBytes), modifiedAt: time.Unix(options.ModifiedAt, 0)}
	prefix := options.Prefix
	if strings.HasSuffix(prefix, "/") {
		if err := archive.writeNode(strings.TrimRight(prefix, "/"), diff.Node{Mode: object.ModeTree}); err != nil {
			return err
		}
	}
	writePrefixedNode := func(path string, child diff.Node) error { return archive.writeNode(prefix+path, child) }
	if err := r.walkTree("", root, writePrefixedNode); err != nil {
		return err
	}
	return errors.Join(archive.tar.Close(), compressor.Close(), output.Flush())
}

// getModificationTime returns the committer time of source. For a tree, Git uses the current
// time, which would make equal requests differ.
func (r *request) getModificationTime(source odb.Location) int64 {
	if r.store.GetType(source) != object.TypeCommit {
		return 0
	}
	return min(r.store.GetCommit(source).Time, object.MaxJSONTime)
}

// measureArchive adds up sizes from the pack indexes and fails with budget.ErrOverLimit above maxBytes.
func (r *request) measureArchive(root object.ID, options actor.ArchiveOptions, maxBytes int64) (size int64, err error) {
	err = r.walkTree("", root, func(path string, child diff.Node) error {
		size += tarBlockBytes + int64(len(options.Prefix)+len(path))
		if location, found := r.store.Find(child.ID); found && child.Mode.GetType() == object.TypeBlob {
			file, _ := r.findFileContent(path, location) // writeNode reports a failure.
			size += file.size
		}
		if size > maxBytes {
			return budget.ErrOverLimit
		}
		return nil
	})
	return size, err
}

// walkTree visits every node beneath the tree id, a directory before its content. It omits empty directories.
// It also omits the entries of an admitted tree with which an extraction could write outside its directory
// or into .git: invalid names, and repeated ones, such as a symbolic link followed by a directory.
func (r *request) walkTree(directory string, id object.ID, visit func(path string, child diff.Node) error) error {
	entries, err := r.openChargedTree(id, indexedTreeFactor)
	if err = cmp.Or(err, diff.CheckPathLength(directory)); err != nil {
		return err
	}
	visitedNames := map[string]bool{}
	for entries.Next() {
		name := string(entries.Entry.Name)
		if visitedNames[name] || object.ValidateEntryName(entries.Entry.Name) != nil {
			continue
		}
		visitedNames[name] = true
		path, child := directory+name, diff.NewNode(&entries.Entry)
		isEmpty, err := r.isEmptyDirectory(child)
		if err == nil && !isEmpty {
			if err = visit(path, child); err == nil && child.IsTree() {
				err = r.walkTree(path+"/", child.ID, visit)
			}
		}
		if err != nil {
			return err
		}
	}
	return entries.Err()
}

type archiveWriter struct {
	*request
	tar        *tar.Writer
	buffer     []byte
	modifiedAt time.Time
}

// writeNode writes a submodule as an empty directory, as `git archive` does.
func (a *archiveWriter) writeNode(path string, child diff.Node) error {
	header := &tar.Header{Name: path, Typeflag: tar.TypeReg, Mode: 0o755, ModTime: a.modifiedAt}
	if child.Mode.GetType() != object.TypeBlob {
		header.Name, header.Typeflag = path+"/", tar.TypeDir
		return a.tar.WriteHeader(header)
	}
	location, err := a.store.Locate(child.ID)
	if err != nil {
		return err
	}
	size := a.store.GetEntry(location).Size
	if child.Mode == object.ModeSymlink {
		if size > diff.MaxPathBytes {
			return status.Errorf(status.LimitExceeded, "the target of symbolic link %q exceeds the limit of %d bytes", path, diff.MaxPathBytes)
		}
		target, err := a.store.Read(location)
		if err != nil {
			return err
		}
		target, _, _ = bytes.Cut(target, []byte{0}) // NUL ends the target in a tar header, as in a checkout.
		header.Typeflag, header.Linkname, header.Mode = tar.TypeSymlink, string(target), 0o777
		return a.tar.WriteHeader(header)
	}
	file, err := a.findFileContent(path, location)
	if err != nil {
		return err
	}
	header.Size = file.size
	if child.Mode == object.ModeFile {
		header.Mode = 0o644
	}
	if err := a.tar.WriteHeader(header); err != nil {
		return err
	}
	return a.copyFile(a.tar, file, a.buffer)
}
