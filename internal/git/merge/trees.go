package merge

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

// MaxConflicts bounds the conflicts of a Refusal, and maxConflictBytes the total length of their paths.
const MaxConflicts, maxConflictBytes = 100, 6 << 10

// maxOpenTreeBytes bounds the trees that a merge holds at once: the three versions of each directory of a path.
const maxOpenTreeBytes = 32 << 20

// The indexes of the three versions of a tree or file.
const (
	base = iota
	ours
	theirs
)

// treeMerge is one call of MergeTrees.
type treeMerge struct {
	*Workspace
	// directories has the three versions of each directory from the root to the current one.
	directories   [][3][]byte
	openTreeBytes int
	conflicts     []model.Conflict
	conflictBytes int
	renames       renameCheck
}

// MergeTrees returns the tree that has the changes from baseID to both oursID and theirsID.
func (w *Workspace) MergeTrees(baseID, oursID, theirsID object.ID) (object.ID, error) {
	switch {
	case baseID == oursID:
		return theirsID, nil
	case !w.copiesPaths() && (baseID == theirsID || oursID == theirsID):
		return oursID, nil
	}
	roots := [3]object.ID{baseID, oursID, theirsID}
	m := treeMerge{Workspace: w}
	merged, err := m.mergeDirectory("", roots)
	if err == nil {
		err = m.checkRenames(roots)
	}
	if err == nil && len(m.conflicts) == 0 && len(m.renames.targets) > 0 {
		merged, err = m.mergeDirectory("", roots)
	}
	switch {
	case err != nil:
		return object.ID{}, err
	case len(m.conflicts) > 0:
		slices.SortStableFunc(m.conflicts, func(a, b model.Conflict) int { return strings.Compare(a.Path, b.Path) })
		conflicts := slices.CompactFunc(m.conflicts, func(a, b model.Conflict) bool { return a.Path == b.Path })
		return object.ID{}, &Refusal{Reason: "merge conflict", Conflicts: conflicts}
	case merged.IsZero():
		return w.addObject(object.TypeTree, nil)
	}
	return merged, nil
}

func (m *treeMerge) hasEnoughConflicts() bool {
	return len(m.conflicts) >= MaxConflicts || m.conflictBytes >= maxConflictBytes
}

func (m *treeMerge) addConflict(path, reason string) {
	if !m.hasEnoughConflicts() {
		m.conflictBytes += len(path)
		m.conflicts = append(m.conflicts, model.Conflict{Path: path, Reason: reason})
	}
}

// treeCursor is a tree iterator that is on an entry unless isDone.
type treeCursor struct {
	object.TreeIterator
	isDone bool
}

func (c *treeCursor) advance() { c.isDone = !c.Next() }

func (c *treeCursor) precedes(other *treeCursor) bool {
	return !c.isDone && (other.isDone || c.Entry.Compare(&other.Entry) < 0)
}

// keepsOurEntry reports whether the next entry is one of ours that theirs has left as it is in the base.
func (m *treeMerge) keepsOurEntry(cursors *[3]treeCursor) bool {
	for !cursors[base].isDone && !cursors[theirs].isDone && bytes.Equal(cursors[base].Entry.Raw, cursors[theirs].Entry.Raw) {
		m.format.SkipCommonEntries(&cursors[base].TreeIterator, &cursors[theirs].TreeIterator)
		cursors[base].advance()
		cursors[theirs].advance()
	}
	return cursors[ours].precedes(&cursors[base]) && cursors[ours].precedes(&cursors[theirs])
}

// popFirstEntry advances cursors past the first name and sets its nodes. It returns one of its entries, whose Raw is nil at the end.
func popFirstEntry(cursors *[3]treeCursor, nodes *[3]diff.Node) (first object.TreeEntry) {
	for version := range cursors {
		if cursor := &cursors[version]; !cursor.isDone && (first.Raw == nil || cursor.Entry.Compare(&first) < 0) {
			first = cursor.Entry
		}
	}
	for version := range cursors {
		nodes[version] = diff.Node{}
		if cursor := &cursors[version]; !cursor.isDone && cursor.Entry.Compare(&first) == 0 {
			nodes[version] = diff.NewNode(&cursor.Entry)
			cursor.advance()
		}
	}
	return first
}

// mergeDirectory merges three trees at directory, which is empty or ends with a slash. The zero id
// stands for a missing tree, and for an empty result.
func (m *treeMerge) mergeDirectory(directory string, ids [3]object.ID) (_ object.ID, err error) {
	var contents [3][]byte
	var cursors [3]treeCursor
	defer func(depth, size int) { m.directories, m.openTreeBytes = m.directories[:depth], size }(len(m.directories), m.openTreeBytes)
	for version, id := range ids {
		contents[version], err = m.readObject(id)
		if err != nil {
			return object.ID{}, err
		}
		m.openTreeBytes += len(contents[version])
		if m.openTreeBytes > maxOpenTreeBytes || len(directory) > diff.MaxPathBytes {
			return object.ID{}, NewLimitRefusal("the directories of path %.100q are too large or too deep to merge", directory)
		}
		cursors[version].TreeIterator = m.format.IterateTree(contents[version])
		cursors[version].advance()
	}
	m.directories = append(m.directories, contents)
	merged := make([]byte, 0, len(contents[ours])+max(len(contents[theirs])-len(contents[base]), 0))
	merged, err = m.appendMergedEntries(merged, directory, &cursors)
	err = cmp.Or(err, cursors[base].Err(), cursors[ours].Err(), cursors[theirs].Err())
	if err != nil || len(merged) == 0 {
		return object.ID{}, err
	}
	return m.addObject(object.TypeTree, merged)
}

func (m *treeMerge) appendMergedEntries(merged []byte, directory string, cursors *[3]treeCursor) (_ []byte, err error) {
	var previous object.TreeEntry
	var nodes [3]diff.Node
	// fileNames has the merged files whose name is a prefix of the current one. A directory sorts after a file of its name.
	fileNames := make([][]byte, 0, 8)
	for {
		entry, isUnchanged := cursors[ours].Entry, len(m.renames.targets) == 0 && !m.copiesPaths() && m.keepsOurEntry(cursors)
		if isUnchanged {
			cursors[ours].advance()
		} else {
			entry = popFirstEntry(cursors, &nodes)
		}
		if entry.Raw == nil {
			return merged, nil
		}
		if previous.Raw != nil && previous.Compare(&entry) >= 0 {
			return nil, newRefusal("directory %.300q has unsorted or duplicate entries", directory)
		}
		previous = entry
		mode := entry.Mode.Canonicalize()
		if isUnchanged && mode == entry.Mode && entry.Raw[0] != '0' {
			merged = append(merged, entry.Raw...)
		} else {
			node := diff.NewNode(&entry)
			if !isUnchanged {
				node, err = m.mergeNodes(directory+string(entry.Name), nodes)
			}
			if err != nil {
				return nil, err
			}
			if !node.Exists() {
				continue
			}
			merged = object.AppendTreeEntry(merged, node.Mode, entry.Name, node.ID)
		}
		for len(fileNames) > 0 && !bytes.HasPrefix(entry.Name, fileNames[len(fileNames)-1]) {
			fileNames = fileNames[:len(fileNames)-1]
		}
		if mode != object.ModeTree {
			fileNames = append(fileNames, entry.Name)
		} else if len(fileNames) > 0 && len(fileNames[len(fileNames)-1]) == len(entry.Name) {
			m.addConflict(directory+string(entry.Name), "a file on one side and a directory on the other")
		}
	}
}

// mergeNodes merges three directories or three files, of which some may be missing.
func (m *treeMerge) mergeNodes(path string, nodes [3]diff.Node) (diff.Node, error) {
	isTree := cmp.Or(nodes[:]...).IsTree()
	switch renamed, isTarget := m.renames.targets[path]; {
	case m.copiesPaths():
		return m.copyPaths(path, nodes)
	case isTarget && (isTree || nodes[ours].Exists() && nodes[theirs].Exists()):
		m.addConflict(path, "one side renamed a file to a path that the other side uses")
		return nodes[ours], nil
	case isTarget:
		return m.mergeFile(path, renamed)
	case isTree && m.renames.isAboveTarget[path]:
	case nodes[base] == nodes[ours]:
		return nodes[theirs], nil
	case nodes[base] == nodes[theirs]:
		return nodes[ours], nil
	case nodes[ours] == nodes[theirs]:
		return nodes[ours], m.collectDeletions(&m.renames.deletedByBoth, path, nodes[base], nodes[ours])
	case !isTree:
		return m.mergeFile(path, nodes)
	}
	id, err := m.mergeDirectory(path+"/", [3]object.ID{nodes[base].ID, nodes[ours].ID, nodes[theirs].ID})
	if err != nil || id.IsZero() {
		return diff.Node{}, err
	}
	for _, side := range [...]int{ours, theirs} {
		if !nodes[side].Exists() {
			err = m.collectDeletions(&m.renames.inExtendedDirectories[side], path, nodes[base], diff.Node{})
		}
	}
	return diff.Node{Mode: object.ModeTree, ID: id}, err
}

// mergeFile merges a file that both sides changed. After a conflict its result is arbitrary.
func (m *treeMerge) mergeFile(path string, nodes [3]diff.Node) (merged diff.Node, err error) {
	merged = nodes[ours]
	if merged.Mode == nodes[base].Mode {
		merged.Mode = nodes[theirs].Mode
	}
	var conflict string
	switch {
	case !nodes[base].Exists():
		conflict = "added on both sides"
	case !nodes[ours].Exists() || !nodes[theirs].Exists():
		return diff.Node{}, m.addEditedSource(path, nodes)
	case !nodes[base].IsRegular() || !nodes[ours].IsRegular() || !nodes[theirs].IsRegular():
		conflict = "a symbolic link or submodule changed on both sides"
	case nodes[base].ID == nodes[ours].ID:
		merged.ID = nodes[theirs].ID
	case nodes[base].ID != nodes[theirs].ID && nodes[ours].ID != nodes[theirs].ID && !m.hasEnoughConflicts():
		merged.ID, conflict, err = m.mergeBlobs(path, nodes)
	}
	if conflict != "" {
		m.addConflict(path, conflict)
	}
	return merged, err
}
