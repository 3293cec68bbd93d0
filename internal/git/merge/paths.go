package merge

import (
	"cmp"
	"slices"
	"strings"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
)

// copiesPaths reports whether w.CopiedPaths replaces the three-way merge.
func (w *Workspace) copiesPaths() bool { return len(w.CopiedPaths) > 0 }

// copyPaths is mergeNodes for a workspace with CopiedPaths.
func (m *treeMerge) copyPaths(path string, nodes [3]diff.Node) (diff.Node, error) {
	isTree := cmp.Or(nodes[:]...).IsTree()
	if isTree {
		path += "/"
	}
	index, isCopied := slices.BinarySearch(m.CopiedPaths, path)
	if isCopied {
		_, keepsMode := slices.BinarySearch(m.KeptModePaths, path)
		replacesType := keepsMode && nodes[ours].Exists() && !nodes[ours].IsRegular()
		if nodes[base] != nodes[ours] && (!m.OverwritesPaths || replacesType) {
			m.addConflict(path, "changed on both sides")
		}
		if keepsMode && nodes[theirs].Exists() {
			nodes[theirs].Mode = cmp.Or(nodes[ours].Mode, object.ModeFile)
		}
		return nodes[theirs], nil
	}
	if !isTree || index == len(m.CopiedPaths) || !strings.HasPrefix(m.CopiedPaths[index], path) {
		return nodes[ours], nil
	}
	id, err := m.mergeDirectory(path, [3]object.ID{nodes[base].ID, nodes[ours].ID, nodes[theirs].ID})
	if id.IsZero() {
		return diff.Node{}, err
	}
	return diff.Node{Mode: object.ModeTree, ID: id}, err
}
