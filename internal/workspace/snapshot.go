package workspace

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// snapshot builds the two trees of a save from a scan.
type snapshot struct {
	*clone
	*workingTree
	values  configuration
	filters map[string]bool
	// git has a copy of the clone's index, which becomes patchTree.
	git gitRunner
	// indexEntries has one entry for each path of the clone's index.
	indexEntries map[string]indexEntry
	// knownIDs has the blobs of the index and of the previous save. It is nil until it is needed.
	knownIDs    map[string]bool
	previousTip string
	// withheldPaths has the files whose content is in neither tree.
	withheldPaths map[string]bool
	// cleanedPaths has the files whose content another filter than Git LFS may have changed.
	cleanedPaths []string
	// stagedUnreadablePaths has the unreadable files whose staged blob is stored.
	stagedUnreadablePaths []string

	// patchTree is the tree that git add --all would stage, so its difference from a commit is that of git diff.
	patchTree string
	// filesTree has the files that a restore writes: the output of the clean filter, or else the unconverted content.
	filesTree string
}

func (c *clone) writeSnapshot(index *indexCopy, filters map[string]bool, previousTip string) (s *snapshot, err error) {
	s = &snapshot{clone: c, filters: filters, previousTip: previousTip, withheldPaths: map[string]bool{}}
	if s.values, err = c.getConfiguration(); err != nil {
		return nil, err
	}
	if s.workingTree, err = c.scanWorkingTree(index, filters); err != nil {
		return nil, err
	}
	s.indexEntries = make(map[string]indexEntry, len(index.entries))
	for _, entry := range index.entries {
		s.indexEntries[entry.path] = entry
	}
	if s.git, err = c.forkIndex(index.git, index.path); err != nil {
		return nil, err
	}
	if err := clearFlags(s.git, index.details, s.files); err != nil {
		return nil, err
	}
	if err := s.withholdFiles(); err != nil {
		return nil, err
	}
	if err := s.writeTrees(buildSet(index.details[kindSkipWorktree])); err != nil {
		return nil, err
	}
	if err := s.recordFilters(); err != nil {
		return nil, err
	}
	if len(s.cleanedPaths) > 0 {
		s.details.add(kindOmitted, "whatever a clean filter removes or stores elsewhere, in "+formatAllNames(s.cleanedPaths))
	}
	if slices.Sort(s.unstablePaths); len(s.unstablePaths) > 0 {
		s.details.add(kindOmitted, "the writes during the save, which may be stored in part, to "+formatAllNames(slices.Compact(s.unstablePaths)))
	}
	return s, nil
}

// isKnown reports whether the index or the previous save has the blob id.
func (s *snapshot) isKnown(id string) (bool, error) {
	if s.knownIDs == nil {
		entries := slices.Collect(maps.Values(s.indexEntries))
		if s.previousTip != "" {
			previousEntries, err := s.clone.git.listTreeEntries(s.previousTip)
			if err != nil {
				return false, err
			}
			entries = append(entries, previousEntries...)
		}
		s.knownIDs = map[string]bool{}
		for _, entry := range entries {
			s.knownIDs[entry.id] = true
		}
	}
	return s.knownIDs[id], nil
}

// withholdFiles finds the new content that must not become a blob in origin.
func (s *snapshot) withholdFiles() error {
	for name, entry := range s.rawEntries {
		filter, isStaged := s.attributes[name].filter, entry.id == s.indexEntries[name].id
		if isStaged || s.symlinks[name] {
			continue
		}
		lacksFilter := filter != "" && filter != lfsFilter && !s.values.hasFilter(filter)
		pointer := readLFSPointer(s.getPath(name))
		if !lacksFilter && pointer == "" {
			continue
		}
		if isKnown, err := s.isKnown(entry.id); err != nil {
			return err
		} else if isKnown {
			continue
		}
		s.withheldPaths[name] = true
		if lacksFilter {
			s.details.add(kindOmitted, fmt.Sprintf("the unstaged content of %q, because its filter %q may encrypt it and is "+
				"not configured; git add includes it", name, filter))
		} else {
			s.details.add(kindPointer, pointerFile{entry.mode, pointer, name}.encode())
		}
	}
	for _, name := range s.filteredPaths { // The clean filter of git-lfs passes a pointer on unchanged.
		if s.attributes[name].filter != lfsFilter {
			continue
		}
		if err := s.withholdFilteredPointer(name); err != nil {
			return err
		}
	}
	return nil
}

// writePatchTree makes the index of s.git what git add --all would, except for withheld and unreadable files.
func (s *snapshot) writePatchTree(isSparse map[string]bool) (string, error) {
	// Git converts these files. It reads only those whose times differ from the index.
	addedPaths := slices.Concat(s.submodules, s.filteredPaths)
	var convertedPaths []string
	var entries []indexEntry
	convertsAll := s.values.isEnabled("core.autocrlf")
	for name, entry := range s.rawEntries {
		old, isTracked := s.indexEntries[name]
		switch attributes := s.attributes[name]; {
		case old == entry || s.withheldPaths[name]:
		case s.values.hasFilter(attributes.filter) && attributes.filter == lfsFilter: // The filter is bypassed.
			entries = append(entries, entry)
		case attributes.isConverted || convertsAll || isTracked && old.mode != entry.mode:
			convertedPaths = append(convertedPaths, name)
		default:
			entries = append(entries, entry)
		}
	}
	if len(addedPaths)+len(convertedPaths)+len(s.withheldPaths)+len(s.unreadablePaths)+len(isSparse) == 0 {
		return s.rawTree, nil
	}
	addedPaths = slices.DeleteFunc(addedPaths, func(name string) bool { return s.withheldPaths[name] })
	var removedPaths []string
	isSubmodule := buildSet(s.submodules)
	for name, entry := range s.indexEntries {
		isHidden := s.withheldPaths[name] || hasPathOrParent(s.unreadablePaths, name)
		if isHidden && entry.stage != "0" || !isHidden && !s.files[name] && !isSubmodule[name] && !isSparse[name] {
			removedPaths = append(removedPaths, name)
		}
	}
	git := s.git.withRequiredFilters(s.filters).withSettings("core.safecrlf=false")
	// The conversions come first, because they read the attributes of a deleted .gitattributes from the index.
	for _, name := range convertFiles(git, slices.Sorted(slices.Values(convertedPaths))) {
		entries = append(entries, s.rawEntries[name])
	}
	slices.Sort(addedPaths)
	for attempt := 1; ; attempt++ {
		unstablePaths, err := s.addFiles(git, addedPaths)
		if err == nil {
			s.unstablePaths = append(s.unstablePaths, unstablePaths...)
			break
		} else if attempt == maxScanAttempts {
			return "", err
		}
		git.removeIndexLock()
	}
	if err := git.updateIndex(removedPaths, "--force-remove"); err != nil {
		return "", err
	}
	if err := git.setIndexEntries(entries); err != nil {
		return "", err
	}
	return git.run("write-tree", "--missing-ok") // A partial clone lacks blobs that origin has.
}

// convertFiles adds the files at paths to the index of git, and returns those that git cannot convert, because they are
// changing or invalid in their encoding. Only the patch depends on the conversion.
func convertFiles(git gitRunner, paths []string) (failedPaths []string) {
	if git.updateIndex(paths, "--add", "--remove", "--replace") == nil {
		return nil
	}
	if git.removeIndexLock(); len(paths) == 1 || git.ctx.Err() != nil {
		return paths
	}
	middle := len(paths) / 2
	return slices.Concat(convertFiles(git, paths[:middle]), convertFiles(git, paths[middle:]))
}

func (s *snapshot) writeTrees(isSparse map[string]bool) (err error) {
	if s.patchTree, err = s.writePatchTree(isSparse); err != nil {
		return err
	}
	s.filesTree = s.rawTree
	if s.patchTree == s.rawTree && len(s.withheldPaths) == 0 && len(s.filteredPaths) == 0 {
		return nil
	}
	stagedEntries, err := s.git.listTreeEntries(s.patchTree)
	if err != nil {
		return err
	}
	var changes []indexEntry
	for name := range s.withheldPaths {
		if entry, isRaw := s.rawEntries[name]; isRaw {
			changes = append(changes, indexEntry{mode: "0", id: entry.id, stage: "0", path: name}) // Mode 0 removes an entry.
		}
	}
	isFiltered, isStaged := buildSet(s.filteredPaths), map[string]bool{}
	for _, staged := range stagedEntries {
		name := staged.path
		isStaged[name] = true
		raw, isRaw := s.rawEntries[name]
		_, isTracked := s.indexEntries[name]
		if isFiltered[name] && s.attributes[name].filter != lfsFilter && !s.hasContent(name, staged.id) {
			s.cleanedPaths = append(s.cleanedPaths, name)
		}
		switch {
		case staged.mode == gitlinkMode:
		case isFiltered[name] || s.withheldPaths[name]:
			changes = append(changes, staged)
		case hasPathOrParent(s.unreadablePaths, name) && !isSparse[name]:
			changes, s.stagedUnreadablePaths = append(changes, staged), append(s.stagedUnreadablePaths, name)
		case isRaw && raw.id != staged.id && staged.id == s.indexEntries[name].id && s.isExpandedBlob(name, staged.id):
			s.details.add(kindCRLF, name)
			changes = append(changes, staged)
		case isRaw && isTracked && raw.mode != staged.mode: // core.fileMode or core.symlinks is false.
			raw.mode = staged.mode
			changes = append(changes, raw)
		}
	}
	for _, name := range s.filteredPaths {
		if !isStaged[name] && !s.withheldPaths[name] {
			s.omitRefusedFile(s.workingTree, name)
		}
	}
	if len(changes) == 0 {
		return nil
	}
	git, err := s.forkIndex(s.privateGit, filepath.Join(s.privateDirectory, cacheFile))
	if err != nil {
		return err
	}
	if err := git.setIndexEntries(changes); err != nil {
		return err
	}
	s.filesTree, err = git.run("write-tree", "--missing-ok")
	return err
}

// withholdFilteredPointer is withholdFiles for a file of the LFS filter, which the scan has not hashed.
func (s *snapshot) withholdFilteredPointer(name string) error {
	pointer := readLFSPointer(s.getPath(name))
	if pointer == "" {
		s.details.add(kindLFSContent, name)
		return nil
	}
	if isKnown, err := s.isKnown(s.computeBlobID(pointer)); isKnown || err != nil {
		return err
	}
	mode := regularMode
	if info, err := os.Lstat(s.getPath(name)); err == nil && info.Mode()&0o100 != 0 {
		mode = executableMode
	}
	s.withheldPaths[name] = true
	s.details.add(kindPointer, pointerFile{mode, pointer, name}.encode())
	return nil
}

// hasContent reports whether the file name is known to equal the blob id. It does not read a large file.
func (s *snapshot) hasContent(name, id string) bool {
	const maxComparedBytes = 1 << 20
	if s.readFileVersion(name).size > maxComparedBytes {
		return false
	}
	content, err := os.ReadFile(s.getPath(name))
	return err == nil && s.computeBlobID(string(content)) == id
}
