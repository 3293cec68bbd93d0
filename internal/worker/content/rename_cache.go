package content

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// loadRenames sets c.renames. Detection reads the whole comparison, so its result stays in the
// worker's object cache for the following pages.
func (c *comparison) loadRenames() error {
	c.renames = map[string]rename{}
	digest := sha256.Sum256(slices.Concat(c.view.State.ID[:], c.base.tree.Bytes(), c.head.tree.Bytes(), []byte(c.path)))
	cache, key := c.store.GetCache(), pack.Key(digest[:])
	if encoded, found := cache.Get(key, 0); found {
		c.decodeRenames(encoded)
		return c.account.Charge(candidateBytes*int64(len(c.renames)) + int64(len(encoded)))
	}
	if err := c.detectRenames(); err != nil && !errors.Is(err, errPageFull) {
		return err
	}
	cache.Add(key, 0, c.encodeRenames())
	return nil
}

// encodeRenames returns the number of renames, and for each the similarity and the mode, id and NUL-terminated path of both files.
func (c *comparison) encodeRenames() []byte {
	encoded := binary.LittleEndian.AppendUint32(nil, uint32(len(c.renames)/2))
	appendFile := func(path string, node diff.Node) {
		encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(node.Mode)), node.ID.Bytes()...)
		encoded = append(append(encoded, path...), 0)
	}
	for sourcePath, target := range c.renames {
		if target.New.Exists() {
			encoded = append(encoded, byte(target.similarity))
			appendFile(sourcePath, c.renames[target.Path].Old)
			appendFile(target.Path, target.New)
		}
	}
	return bytes.Clone(encoded)
}

func (c *comparison) decodeRenames(encoded []byte) {
	const wordBytes = 4
	input := bytes.NewBuffer(encoded)
	readFile := func() (path string, node diff.Node) {
		node.Mode = object.Mode(binary.LittleEndian.Uint32(input.Next(wordBytes)))
		node.ID = object.NewID(input.Next(c.store.GetFormat().Size()))
		path, _ = input.ReadString(0)
		return path[:len(path)-1], node
	}
	for range binary.LittleEndian.Uint32(input.Next(wordBytes)) {
		var source, target renameCandidate
		similarity := int(input.Next(1)[0])
		source.Path, source.Old = readFile()
		target.Path, target.New = readFile()
		c.addRename(&source, &target, similarity)
	}
}
