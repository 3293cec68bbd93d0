package content

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/status"
)

var fileModes = map[string]object.Mode{"100644": object.ModeFile, "100755": object.ModeExecutable, "120000": object.ModeSymlink}

// sortChanges validates changes and orders them by path, which makes each directory a contiguous range.
func sortChanges(changes []api.FileChange) ([]api.FileChange, error) {
	for i := range changes {
		change := &changes[i]
		if change.Path != "" && len(change.PathBase64) > 0 {
			return nil, status.Errorf(status.Invalid, "the change of %.300q has both path and path_base64", change.Path)
		}
		change.Path = cmp.Or(change.Path, string(change.PathBase64))
	}
	slices.SortFunc(changes, func(a, b api.FileChange) int { return strings.Compare(a.Path, b.Path) })
	for i := range changes {
		if i > 0 && changes[i].Path == changes[i-1].Path {
			return nil, status.Errorf(status.Invalid, "path %.300q occurs in more than one change", changes[i].Path)
		}
		if err := validateChange(&changes[i]); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

func validateChange(change *api.FileChange) error {
	for name := range strings.SplitSeq(change.Path, "/") {
		if strings.Contains(name, "\x00") {
			return status.Errorf(status.Invalid, "path %.300q contains NUL", change.Path)
		}
		if err := object.ValidateEntryName([]byte(name)); err != nil {
			return status.Errorf(status.Invalid, "path %.300q is not a relative file path: %v", change.Path, err)
		}
	}
	hasText, hasBinary := change.Content != nil, change.ContentBase64 != nil
	if hasText && hasBinary || (hasText || hasBinary) == change.Delete {
		return status.Errorf(status.Invalid, "the change of %.300q needs exactly one of content, content_base64 and delete", change.Path)
	}
	if change.Mode != "" && fileModes[change.Mode] == 0 {
		return status.Errorf(status.Invalid, "mode %.20q of %.300q is not 100644, 100755 or 120000", change.Mode, change.Path)
	}
	return diff.CheckPathLength(change.Path)
}

// editTree applies sorted changes, whose paths start with directory, to the tree id.
// The zero id stands for an empty tree, as argument and as result.
func (b *commitBuilder) editTree(id object.ID, directory string, changes []api.FileChange) (object.ID, error) {
	children, err := b.readChildren(id)
	for err == nil && len(changes) > 0 {
		name, _, isDirectory := strings.Cut(changes[0].Path[len(directory):], "/")
		if !isDirectory {
			children[name], err = b.editFile(children[name], &changes[0])
			changes = changes[1:]
			continue
		}
		key := name + "/"
		count := 1
		for count < len(changes) && strings.HasPrefix(changes[count].Path[len(directory):], key) {
			count++
		}
		subtree := diff.Node{Mode: object.ModeTree}
		subtree.ID, err = b.editTree(children[key].ID, directory+key, changes[:count])
		children[key], changes = subtree, changes[count:]
	}
	if err != nil {
		return id, err
	}
	return b.addTree(directory, children)
}

// readChildren returns the entries of a tree by name, with a slash after the name of a directory.
// One commit can therefore replace a file by a directory, and the keys sort in Git's order.
// As in Git's index, modes are canonical and there are no empty directories.
func (b *commitBuilder) readChildren(id object.ID) (map[string]diff.Node, error) {
	entries, err := b.openChargedTree(id, indexedTreeFactor)
	if err != nil {
		return nil, err
	}
	children := map[string]diff.Node{}
	for entries.Next() {
		key, child := string(entries.Entry.Name), diff.NewNode(&entries.Entry)
		if child.IsTree() {
			key += "/"
		}
		if _, isDuplicate := children[key]; isDuplicate {
			continue // A read by path returns the first entry too.
		}
		if isEmpty, err := b.isEmptyDirectory(child); err != nil {
			return nil, err
		} else if isEmpty {
			child = diff.Node{}
		}
		children[key] = child
	}
	return children, entries.Err()
}

func (b *commitBuilder) editFile(current diff.Node, change *api.FileChange) (edited diff.Node, err error) {
	if change.Delete {
		if !current.Exists() {
			err = status.Errorf(status.Invalid, "path %.300q cannot be deleted: it is not a file in the parent commit", change.Path)
		}
		return diff.Node{}, err
	}
	if change.Mode == "" && (current.Mode == object.ModeSymlink || current.Mode == object.ModeSubmodule) {
		return diff.Node{}, status.Errorf(status.Invalid, "path %.300q is a %s: set mode to the type that replaces it (100644, 100755 or 120000)", change.Path, describeKind(current))
	}
	edited.Mode = cmp.Or(fileModes[change.Mode], current.Mode, object.ModeFile)
	content := change.ContentBase64
	if change.Content != nil {
		content = []byte(*change.Content)
	}
	edited.ID, err = b.addObject(object.TypeBlob, content)
	return edited, err
}

func (b *commitBuilder) addTree(directory string, children map[string]diff.Node) (object.ID, error) {
	maps.DeleteFunc(children, func(_ string, child diff.Node) bool { return child.ID.IsZero() })
	if len(children) == 0 {
		return object.ID{}, nil
	}
	var content []byte
	for _, key := range slices.Sorted(maps.Keys(children)) {
		if children[key+"/"].Exists() {
			return object.ID{}, status.Errorf(status.Invalid, "path %.300q would be both a file and a directory", directory+key)
		}
		content = object.AppendTreeEntry(content, children[key].Mode, []byte(strings.TrimSuffix(key, "/")), children[key].ID)
	}
	return b.addObject(object.TypeTree, content)
}
