package content

import (
	"cmp"
	"errors"

	"gitfleet/api"
	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
)

func (r *request) sendTree() error {
	position, cursorErr := r.parseCursor()
	isRecursive, flagErr := r.parseFlag("recursive")
	if err := cmp.Or(cursorErr, flagErr); err != nil {
		return err
	}
	root, id, err := r.resolveTypedPath(cmp.Or(position.Commit, r.query.Get("ref")), object.TypeTree)
	if err != nil {
		return err
	}
	page := api.Tree{ID: id.String(), Entries: []api.TreeEntry{}}
	next := cursor{Commit: r.store.GetID(root).String()}
	if isRecursive {
		err = (&comparison{request: r, head: treeish{tree: id}}).visitChanges(string(position.After), func(change diff.Change) error { return r.addEntry(&page, change.Path, change.New) })
	} else {
		err = r.listChildren(&page, id, position.Skip)
	}
	switch {
	case err == nil:
		return r.sendJSON(page)
	case !errors.Is(err, errPageFull):
		return err
	case isRecursive:
		next.After = []byte(page.Entries[r.limit-1].Name)
	default:
		next.Skip = position.Skip + r.limit
	}
	page.NextCursor = next.encode()
	return r.sendJSON(page)
}

func (r *request) listChildren(page *api.Tree, id object.ID, skipCount int) error {
	entries, err := r.openTree(id)
	for index := 0; err == nil && entries.Next(); index++ {
		if index >= skipCount {
			err = r.addEntry(page, string(entries.Entry.Name), diff.NewNode(&entries.Entry))
		}
	}
	return cmp.Or(err, entries.Err())
}

func (r *request) addEntry(page *api.Tree, name string, child diff.Node) error {
	if len(page.Entries) == r.limit {
		return errPageFull
	}
	entry := api.TreeEntry{Name: name, NameBase64: api.EncodeUnlessUTF8(name), Type: child.Mode.GetType().String(), Mode: formatMode(child), ID: child.ID.String()}
	if location, found := r.store.Find(child.ID); found && child.Mode.GetType() == object.TypeBlob {
		entry.Size = new(r.store.GetEntry(location).Size)
	}
	page.Entries = append(page.Entries, entry)
	return r.chargeItem(len(name))
}
