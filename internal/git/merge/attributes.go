package merge

import (
	"path"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
)

// mayHaveMergeAttribute reports whether a .gitattributes file above filePath, in any of the three
// versions, may select a merge driver for it. It errs towards true.
func (m *treeMerge) mayHaveMergeAttribute(filePath string) (bool, error) {
	var ids []object.ID
	for _, versions := range m.directories {
		for _, content := range versions {
			if id := m.findAttributesFile(content); !id.IsZero() && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	for _, id := range ids {
		content, isRead, err := m.readSmallObject(id)
		if !isRead || maySetMergeAttribute(string(content), path.Base(filePath)) {
			return true, err
		}
	}
	return false, nil
}

func (m *treeMerge) findAttributesFile(tree []byte) object.ID {
	expected := object.TreeEntry{Mode: object.ModeFile, Name: []byte(".gitattributes")}
	for entries := m.format.IterateTree(tree); entries.Next() && entries.Entry.Compare(&expected) <= 0; {
		if entries.Entry.Compare(&expected) == 0 && entries.Entry.Mode.GetType() == object.TypeBlob {
			return entries.Entry.GetID()
		}
	}
	return object.ID{}
}

// maySetMergeAttribute compares only the last component of each pattern with fileName. A macro, and
// syntax that path.Match reads differently from Git, match every name.
func maySetMergeAttribute(attributes, fileName string) bool {
	for line := range strings.Lines(strings.TrimPrefix(attributes, "\ufeff")) {
		fields := strings.FieldsFunc(line, func(character rune) bool { return strings.ContainsRune(" \t\r\n", character) })
		if len(fields) < 2 || fields[0][0] == '#' || !slices.ContainsFunc(fields[1:], isMergeAttribute) {
			continue
		}
		pattern := fields[0]
		isSimple := !strings.ContainsAny(pattern, `"\!:?`) && !strings.HasPrefix(pattern, "[attr]")
		if isMatch, err := path.Match(path.Base(pattern), fileName); isMatch || err != nil || !isSimple {
			return true
		}
	}
	return false
}

func isMergeAttribute(attribute string) bool {
	name, value, _ := strings.Cut(attribute, "=")
	return name == "binary" || name == "-merge" || name == "merge" && value != "" && value != "text"
}
