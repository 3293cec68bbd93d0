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
	return selected, c.EncodeTagList(&tags), nil
}

// EncodeTagList returns the content of an odb.Restriction.TagList with objects.
func (c Checker) EncodeTagList(objects *revwalk.Set) []byte {
	var hashes [][]byte
	for location := range objects.All() {
		hashes = append(hashes, c.store.GetHash(location))
	}
	slices.SortFunc(hashes, bytes.Compare)
	return slices.Concat(hashes...)
}

// locateFurtherRoots returns the commits of the restriction's TagList.
func (c Checker) locateFurtherRoots() (roots []odb.Location, err error) {
	id := c.store.GetRestriction().TagList
	if id.IsZero() {
		return nil, nil
	}
	_, list, err := c.store.ReadObject(id)
	for hash := range slices.Chunk(list, c.store.GetFormat().Size()) {
		location, found := c.store.FindHash(hash)
		if found && c.store.GetType(location) != object.TypeCommit {
			break
		} else if found {
			roots = append(roots, location)
		}
	}
	return roots, err
}

func (c Checker) loadReachable(furtherRoots []odb.Location) (func(odb.Location) bool, error) {
	var ids []object.ID
	for _, root := range furtherRoots {
		ids = append(ids, c.store.GetID(root))
	}
	return c.store.GetRestriction().LoadReachable(c.ctx, ids)
}

// LocateListedTags returns the tags or further roots of the restriction's TagList.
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
