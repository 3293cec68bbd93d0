package ingest

import (
	"fmt"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
)

// checker validates objects and collects their links, which can be looked up only
// once the whole pack is indexed.
type checker struct {
	store *odb.Store
	// links has one buffer per worker. A record is the expected type and a binary id.
	links []*spill.Buffer
	// linked has a bit for each position that a commit or a tree of the pack names.
	linked []uint64
}

// fromTag marks the type in the record of a tag's link.
const fromTag object.Type = 0x80

func newChecker(store *odb.Store, config *pack.IndexerConfig) *checker {
	c := &checker{store: store, links: make([]*spill.Buffer, config.WorkerCount)}
	for worker := range c.links {
		c.links[worker] = config.Space.NewBuffer(0)
	}
	return c
}

func (c *checker) release() {
	for _, buffer := range c.links {
		buffer.Release()
	}
}

func (c *checker) visitObject(worker int, visited pack.Object) error {
	if err := collectLinks(c.links[worker], c.store.GetFormat(), &visited); err != nil {
		return fmt.Errorf("%w: %s %s: %w", pack.ErrInvalid, visited.Type, visited.ID, err)
	}
	return nil
}

func collectLinks(links *spill.Buffer, format object.Format, visited *pack.Object) error {
	switch visited.Type {
	case object.TypeCommit:
		// The indexer checks the parents when it builds the commit graph.
		commit, err := format.ParseCommit(visited.Content)
		appendLink(links, object.TypeTree, commit.Tree.Bytes())
		return err
	case object.TypeTag:
		tag, err := format.ParseTag(visited.Content)
		appendLink(links, tag.TargetType|fromTag, tag.Target.Bytes())
		return err
	case object.TypeTree:
		// The delta base is either stored, and so complete, or checked as part of this pack.
		validator := format.ValidateTree(visited.Content, visited.BaseContent)
		for validator.Next() {
			if entryType := validator.Entry.Mode.GetType(); entryType != object.TypeCommit {
				appendLink(links, entryType, validator.Entry.Hash)
			}
		}
		return validator.Err()
	}
	return nil
}

func appendLink(links *spill.Buffer, expectedType object.Type, hash []byte) {
	record := [1 + len(object.ID{})]byte{byte(expectedType)}
	links.Append(append(record[:1], hash...))
}

func (c *checker) verifyLinks(index *pack.Index) error {
	c.linked = make([]uint64, index.Len()/64+1)
	for _, buffer := range c.links {
		records, err := buffer.Map()
		if err != nil {
			return err
		}
		size := 1 + c.store.GetFormat().Size()
		queries := pack.Queries{Count: len(records) / size, GetHash: func(query int) []byte { return records[query*size:][1:size] }}
		queries.AcceptResult = func(query int, position uint32, isInPack bool) error {
			return c.verifyLink(index, records[query*size:][:size], position, isInPack)
		}
		if err := index.FindAll(queries); err != nil {
			return err
		}
		buffer.Release()
	}
	if !c.hasUnlinkedObject(index) {
		index.MarkConnected()
	}
	return nil
}

// hasUnlinkedObject reports whether no commit or tree of the pack names one of its new trees or blobs.
func (c *checker) hasUnlinkedObject(index *pack.Index) bool {
	for position := range index.Len() {
		if c.linked[position/64]>>(position%64)&1 != 0 {
			continue
		}
		if objectType := index.GetType(position); objectType == object.TypeTree || objectType == object.TypeBlob {
			if _, isStored := c.store.FindHash(index.GetHash(position)); !isStored {
				return true
			}
		}
	}
	return false
}

func (c *checker) verifyLink(index *pack.Index, record []byte, position uint32, isInPack bool) error {
	expectedType, hash := object.Type(record[0]), record[1:]
	isFromTag := expectedType&fromTag != 0
	expectedType &^= fromTag
	var actualType object.Type
	if isInPack {
		actualType = index.GetType(position)
		if !isFromTag {
			c.linked[position/64] |= 1 << (position % 64)
		}
	} else if location, found := c.store.FindHash(hash); found {
		actualType = c.store.GetType(location)
	} else {
		return fmt.Errorf("%w: %s %x", pack.ErrMissingObject, expectedType, hash)
	}
	if actualType != expectedType {
		return fmt.Errorf("%w: object %x is a %s, but a link expects a %s", pack.ErrInvalid, hash, actualType, expectedType)
	}
	return nil
}
