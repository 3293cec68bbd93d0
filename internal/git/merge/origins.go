package merge

import (
	"bytes"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

const (
	// originHeader names, in a replayed commit, the commit that it was made from. A commit that is
	// replayed again has a second one for the first original, which all of its copies share.
	originHeader   = "landed-from "
	maxOriginCount = 2
	// treeHeader repeats the tree of a replayed commit. Git keeps unknown headers when it amends a
	// commit, so only one that still has this tree is a copy of its origins.
	treeHeader = "landed-tree "
)

// readOrigins is parseOrigins for a stored commit. A replay creates neither a merge nor a root.
func readOrigins(store *odb.Store, commit odb.Location) ([]object.ID, error) {
	if store.GetCommit(commit).CountParents() != 1 {
		return nil, nil
	}
	content, err := store.Read(commit)
	if err != nil {
		return nil, err
	}
	defer store.GetAccount().Uncharge(int64(len(content)))
	return parseOrigins(store.GetFormat(), content), nil
}

// parseOrigins returns the ids of the first maxOriginCount origin headers of a commit,
// or none if its treeHeader does not name its tree.
func parseOrigins(format object.Format, content []byte) (origins []object.ID) {
	headers, _, _ := bytes.Cut(content, []byte("\n\n"))
	tree, _, _ := bytes.Cut(bytes.TrimPrefix(headers, []byte("tree ")), []byte("\n"))
	isCopy := false
	for line := range bytes.SplitSeq(headers, []byte("\n")) {
		if text, isTree := bytes.CutPrefix(line, []byte(treeHeader)); isTree {
			isCopy = bytes.Equal(text, tree)
		}
		if text, isOrigin := bytes.CutPrefix(line, []byte(originHeader)); isOrigin && len(origins) < maxOriginCount {
			if id, err := format.ParseID(text); err == nil {
				origins = append(origins, id)
			}
		}
	}
	if !isCopy {
		return nil
	}
	return origins
}
