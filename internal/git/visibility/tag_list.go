package visibility

import (
	"bytes"
	"cmp"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

// SelectTags returns those of refs that peel to commit or one of its ancestors. tagList is the content
// of an odb.Restriction.TagList with their annotated tags, and is empty if there are none.
func (c Checker) SelectTags(refs []model.Ref, commit odb.Location) (selected []model.Ref, tagList []byte, err error) {
	walker := c.newWalker(c.store)
	var unreachable, tags revwalk.Set
	for _, ref := range refs {
		if target, found := c.store.Find(cmp.Or(ref.Peeled, ref.ID)); found && c.store.GetType(target) == object.TypeCommit {
			unreachable.Add(target)
			selected = append(selected, ref)
		}
	}
	if err := walker.RemoveAncestors(&unreachable, commit); err != nil {
		return nil, nil, err
	}
	selected = slices.DeleteFunc(selected, func(ref model.Ref) bool {
		target, _ := c.store.Find(cmp.Or(ref.Peeled, ref.ID))
		return unreachable.Contains(target)
	})
	for _, ref := range selected {
		location, _ := c.store.Find(ref.ID)
		if _, err := walker.Peel(location, &tags); err != nil {
			return nil, nil, err
		}
	}
	var hashes [][]byte
	for tag := range tags.All() {
		hashes = append(hashes, c.store.GetHash(tag))
	}
	slices.SortFunc(hashes, bytes.Compare)
	return selected, slices.Concat(hashes...), nil
}

// LocateListedTags returns the tags of the restriction's TagList.
func (c Checker) LocateListedTags() (tags revwalk.Set, err error) {
	id := c.store.GetRestriction().TagList
	if id.IsZero() {
		return tags, nil
	}
	_, tagList, err := c.store.ReadObject(id)
	for hash := range slices.Chunk(tagList, c.store.GetFormat().Size()) {
		if location, found := c.store.FindHash(hash); found {
			tags.Add(location)
		}
	}
	return tags, err
}
