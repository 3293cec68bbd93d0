package diff

import (
	"cmp"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/support/status"
)

// MaxPathBytes bounds a path, and so the depth of every recursion over trees.
const MaxPathBytes = 4096

// CheckPathLength returns status.LimitExceeded for a path of more than MaxPathBytes.
func CheckPathLength(path string) error {
	if len(path) > MaxPathBytes {
		return status.Errorf(status.LimitExceeded, "path %.100q exceeds the limit of %d bytes", path, MaxPathBytes)
	}
	return nil
}

// Node is the object that a tree entry names, with its canonical mode. The zero value means that there is no entry.
type Node struct {
	Mode object.Mode
	ID   object.ID
}

// NewNode returns the node of entry.
func NewNode(entry *object.TreeEntry) Node {
	return Node{Mode: entry.Mode.Canonicalize(), ID: entry.GetID()}
}

// Exists reports whether n is not the zero value.
func (n Node) Exists() bool { return n.Mode != 0 }

// IsTree reports whether n is a directory.
func (n Node) IsTree() bool { return n.Mode == object.ModeTree }

// IsRegular reports whether n is a file other than a symbolic link or a submodule.
func (n Node) IsRegular() bool { return n.Mode == object.ModeFile || n.Mode == object.ModeExecutable }

// Change is a path at which two trees differ. Neither node is a directory.
type Change struct {
	Path     string
	Old, New Node
}

// TreeComparison visits changed files in Git's tree order, which is the byte order of full paths.
type TreeComparison struct {
	// OpenTree returns an iterator over a tree. The zero id is an empty tree.
	OpenTree func(object.ID) (object.TreeIterator, error)
	// AfterPath skips the paths up to it, without reading the directories before it.
	AfterPath string
	// OnlyPath, unless it is empty, selects one file or the files beneath one directory. A final slash excludes a file.
	OnlyPath string
	// Visit receives each change. An error ends the comparison.
	Visit func(Change) error
}

// CompareTrees visits the differences of two trees at directory, which is empty or ends with a slash.
func (c *TreeComparison) CompareTrees(directory string, oldID, newID object.ID) error {
	oldEntries, oldErr := c.OpenTree(oldID)
	newEntries, newErr := c.OpenTree(newID)
	if err := cmp.Or(oldErr, newErr, CheckPathLength(directory)); err != nil {
		return err
	}
	for hasOld, hasNew := oldEntries.Next(), newEntries.Next(); hasOld || hasNew; {
		order := 0
		if hasOld && hasNew {
			order = oldEntries.Entry.Compare(&newEntries.Entry)
		}
		var name []byte
		var oldChild, newChild Node
		if hasOld && order <= 0 {
			name, oldChild = oldEntries.Entry.Name, NewNode(&oldEntries.Entry)
			hasOld = oldEntries.Next()
		}
		if hasNew && order >= 0 {
			name, newChild = newEntries.Entry.Name, NewNode(&newEntries.Entry)
			hasNew = newEntries.Next()
		}
		if oldChild != newChild {
			if err := c.CompareNodes(directory+string(name), oldChild, newChild); err != nil {
				return err
			}
		}
	}
	return cmp.Or(oldEntries.Err(), newEntries.Err())
}

// CompareNodes is CompareTrees for different nodes at path. A file and a directory sort differently, so
// they are never paired.
func (c *TreeComparison) CompareNodes(path string, oldNode, newNode Node) error {
	if c.OnlyPath != "" && !c.isSelected(path, oldNode, newNode) {
		return nil
	}
	if oldNode.IsTree() || newNode.IsTree() {
		directory := path + "/"
		if directory < c.AfterPath && !strings.HasPrefix(c.AfterPath, directory) {
			return nil
		}
		return c.CompareTrees(directory, oldNode.ID, newNode.ID)
	}
	if path <= c.AfterPath {
		return nil
	}
	return c.Visit(Change{Path: path, Old: oldNode, New: newNode})
}

// isSelected reports whether the nodes at path match OnlyPath, or are directories that lead to it.
func (c *TreeComparison) isSelected(path string, oldNode, newNode Node) bool {
	directory := strings.TrimSuffix(c.OnlyPath, "/") + "/"
	switch {
	case path == c.OnlyPath || strings.HasPrefix(path, directory):
		return true
	case oldNode.IsTree() || newNode.IsTree():
		return strings.HasPrefix(directory, path+"/")
	}
	return path+"/" == directory && (oldNode.Mode == object.ModeSubmodule || newNode.Mode == object.ModeSubmodule)
}
