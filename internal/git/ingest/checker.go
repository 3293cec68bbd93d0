package ingest

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
)

// checker validates objects and collects their links, which can be looked up only
// once the whole pack is indexed.
type checker struct {
	store      *odb.Store
	config     *pack.IndexerConfig
	violations violations
	// links has one buffer per thread. A record is the expected type, the position of the
	// object that has the link, and a binary id. A link from a tree to itself states that it
	// shares a subtree with its delta base.
	links []*spill.Buffer
	// linked has a bit for each position that a commit or a tree of the pack names.
	linked positionSet
}

// Besides the type, the first byte of a record has fromTag for a tag's link, and the
// object.ControlFiles of a tree's link.
const (
	typeMask          object.Type = 0x0f
	fromTag           object.Type = 0x80
	controlFilesShift             = 4
)

// hashOffset is the offset of the id in a record.
const hashOffset = 1 + positionBytes

func newChecker(store *odb.Store, config *pack.IndexerConfig, admitted []object.ID) *checker {
	admitted = slices.Clone(admitted)
	slices.SortFunc(admitted, object.ID.Compare)
	c := &checker{store: store, config: config, violations: violations{admitted: admitted}, links: make([]*spill.Buffer, config.ThreadCount)}
	for thread := range c.links {
		c.links[thread] = config.Space.NewBuffer(0)
	}
	return c
}

func (c *checker) release() {
	for _, buffer := range c.links {
		buffer.Release()
	}
}

func (c *checker) visitObject(thread int, visited pack.Object) error {
	violation, err := c.collectLinks(c.links[thread], &visited)
	if err != nil {
		return fmt.Errorf("%w: %s %s: %w", pack.ErrInvalid, visited.Type, visited.ID, err)
	}
	if violation != nil && !c.isStored(visited.ID) {
		c.violations.add(visited.Type, visited.ID, violation)
	}
	return nil
}

// isStored reports whether the pack only repeats an object. Its verdict is then already given.
func (c *checker) isStored(id object.ID) bool {
	_, found := c.store.Find(id)
	return found
}

func (c *checker) collectLinks(links *spill.Buffer, visited *pack.Object) (*object.Violation, error) {
	format := c.store.GetFormat()
	switch visited.Type {
	case object.TypeCommit:
		// The indexer checks the parents when it builds the commit graph.
		commit, violation, err := format.ValidateCommit(visited.Content)
		appendLink(links, visited.Position, object.TypeTree, commit.Tree.Bytes())
		return violation, err
	case object.TypeTag:
		tag, err := format.ValidateTag(visited.Content)
		appendLink(links, visited.Position, tag.TargetType|fromTag, tag.Target.Bytes())
		return nil, err
	case object.TypeTree:
		// The links of the delta base are either stored, and so accepted, or checked as part of this pack.
		validator := format.ValidateTree(visited.Content, visited.BaseContent)
		for validator.Next() {
			entryType := validator.Entry.Mode.GetType()
			if files := validator.Entry.GetControlFiles(); files != 0 && !c.isStored(visited.ID) {
				entryType |= object.Type(files << controlFilesShift)
			}
			if entryType != object.TypeCommit {
				appendLink(links, visited.Position, entryType, validator.Entry.Hash)
			}
		}
		if validator.SharesSubtree {
			appendLink(links, visited.Position, object.TypeTree, visited.ID.Bytes())
		}
		return validator.Violation, validator.Err()
	}
	return nil, nil
}

func appendLink(links *spill.Buffer, source uint32, expectedType object.Type, hash []byte) {
	record := [hashOffset + len(object.ID{})]byte{byte(expectedType)}
	links.Append(append(binary.LittleEndian.AppendUint32(record[:1], source), hash...))
}

// verifyPack completes the checks once the pack is indexed.
func (c *checker) verifyPack(ctx context.Context, index *pack.Index) error {
	loader := &objectLoader{store: c.store, config: c.config, index: index}
	controlFiles := controlFileChecker{objectLoader: loader, violations: &c.violations}
	depths, err := newDepthChecker(loader)
	if err != nil {
		return err
	}
	defer depths.release()
	c.linked = newPositionSet(index)
	for _, buffer := range c.links {
		records, err := buffer.Map()
		if err != nil {
			return err
		}
		size := hashOffset + c.store.GetFormat().Size()
		queries := pack.Queries{Count: len(records) / size, GetHash: func(query int) []byte { return records[query*size:][hashOffset:size] }}
		queries.AcceptResult = func(query int, position uint32, isInPack bool) error {
			record := records[query*size:][:size]
			files := object.ControlFiles(record[0]&^byte(fromTag)) >> controlFilesShift
			if err := c.verifyLink(index, &depths, record, position, isInPack); err != nil || files == 0 {
				return err
			}
			if err := ctx.Err(); err != nil {
				return err
			}
			return controlFiles.checkBlob(controlFile{object.NewID(record[hashOffset:]), files}, position, isInPack)
		}
		if err := index.FindAll(queries); err != nil {
			return err
		}
		buffer.Release()
	}
	if err := depths.checkDepth(ctx); err != nil {
		return err
	}
	if err := controlFiles.reportStoredFailures(ctx); err != nil {
		return err
	}
	if !c.hasUnlinkedObject(index) {
		index.MarkConnected()
	}
	return c.violations.getError()
}

// hasUnlinkedObject reports whether no commit or tree of the pack names one of its new trees or blobs.
func (c *checker) hasUnlinkedObject(index *pack.Index) bool {
	for position := range index.Len() {
		if c.linked.contains(position) {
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

func (c *checker) verifyLink(index *pack.Index, depths *depthChecker, record []byte, position uint32, isInPack bool) error {
	source := binary.LittleEndian.Uint32(record[1:])
	if isInPack && position == source {
		depths.inheriting.add(source)
		return nil
	}
	expectedType, hash := object.Type(record[0]), record[hashOffset:]
	isFromTag := expectedType&fromTag != 0
	expectedType &= typeMask
	var actualType object.Type
	if isInPack {
		actualType = index.GetType(position)
		if !isFromTag {
			c.linked.add(position)
		}
		if actualType == object.TypeTree {
			depths.addLink(source, position)
		}
	} else if location, found := c.store.FindGitObject(hash); found {
		actualType = c.store.GetType(location)
		if actualType == object.TypeTree {
			depths.addStoredLink(source, location)
		}
	} else {
		return fmt.Errorf("%w: %s %x", pack.ErrMissingObject, expectedType, hash)
	}
	if actualType != expectedType {
		return fmt.Errorf("%w: object %x is a %s, but a link expects a %s", pack.ErrInvalid, hash, actualType, expectedType)
	}
	return nil
}
