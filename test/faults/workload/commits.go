package workload

import (
	"crypto/sha1"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"gitfleet/bench/verify"
	generated "gitfleet/bench/workload"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

const (
	fileCount = 4
	// A file of smallFileBytes is kept in memory and pushed as a delta on its previous version.
	smallFileBytes = 120

	authorName    = "Client"
	authorEmail   = "client@example.com"
	commitMessage = "Change a file"
)

// commit is a generated commit, which replaces one file of its parent with unique content.
type commit struct {
	id, tree, blob object.ID
	parent         *commit
	files          [fileCount]object.ID
	generation     int
}

func (c *commit) getUnixTime() int64 { return 1_700_000_000 + int64(c.generation) }

// getAncestor returns the ancestor at the given distance, or the root commit.
func (c *commit) getAncestor(distance int) *commit {
	for ; distance > 0 && c.parent != nil; distance-- {
		c = c.parent
	}
	return c
}

// commitStore holds the commits of all clients, so that any client can extend any ref.
type commitStore struct {
	// commits maps the id of each object to the commit that introduced it.
	commits sync.Map
	// objects maps ids to generated.Object. It omits large files.
	objects sync.Map
}

// findCommit returns the commit that introduced the object id, or nil.
func (s *commitStore) findCommit(id object.ID) *commit {
	value, _ := s.commits.Load(id)
	found, _ := value.(*commit)
	return found
}

func (s *commitStore) findObject(id object.ID) (generated.Object, bool) {
	value, _ := s.objects.Load(id)
	found, ok := value.(generated.Object)
	return found, ok
}

func (s *commitStore) addObject(owner *commit, objectType object.Type, content []byte) object.ID {
	hasher := sha1.New()
	fmt.Fprintf(hasher, "%s %d\x00", objectType, len(content))
	hasher.Write(content)
	id := object.NewID(hasher.Sum(nil))
	if s.commits.Store(id, owner); objectType != object.TypeBlob || len(content) == smallFileBytes {
		s.objects.Store(id, generated.Object{Type: objectType, Content: content})
	}
	return id
}

// appendCommit creates a child of parent, which may be nil, and appends its three pack entries.
func (s *commitStore) appendCommit(entries []byte, random *rand.Rand, parent *commit, fileBytes int) ([]byte, *commit) {
	created, parentLine := &commit{parent: parent}, ""
	if parent != nil {
		created.files, created.generation, parentLine = parent.files, parent.generation+1, "parent "+parent.id.String()+"\n"
	}
	entries = s.appendFile(entries, random, created, fileBytes)
	var tree []byte
	for index, id := range created.files {
		if !id.IsZero() {
			tree = append(fmt.Appendf(tree, "100644 file-%d\x00", index), id.Bytes()...)
		}
	}
	created.tree = s.addObject(created, object.TypeTree, tree)
	signature := fmt.Sprintf("%s <%s> %d +0000", authorName, authorEmail, created.getUnixTime())
	content := fmt.Appendf(nil, "tree %s\n%sauthor %s\ncommitter %[3]s\n\n%s\n", created.tree, parentLine, signature, commitMessage)
	created.id = s.addObject(created, object.TypeCommit, content)
	return pack.AppendObject(pack.AppendObject(entries, object.TypeTree, tree), object.TypeCommit, content), created
}

func (s *commitStore) appendFile(entries []byte, random *rand.Rand, owner *commit, size int) []byte {
	content := make([]byte, 0, size+8)
	for len(content) < size {
		content = binary.LittleEndian.AppendUint64(content, random.Uint64())
	}
	content = content[:size]
	index := random.IntN(fileCount)
	if base, found := s.findObject(owner.files[index]); found && size == smallFileBytes {
		const half, copyFromStart = smallFileBytes / 2, 0x90
		copy(content, base.Content[:half])
		delta := append([]byte{smallFileBytes, smallFileBytes, copyFromStart, half, half}, content[half:]...)
		entries = pack.AppendEntry(entries, pack.EntryHeader{Kind: pack.RefDelta, BaseID: owner.files[index]}, delta)
	} else {
		entries = pack.AppendObject(entries, object.TypeBlob, content)
	}
	owner.blob = s.addObject(owner, object.TypeBlob, content)
	owner.files[index] = owner.blob
	return entries
}

// checkPack requires data to hold everything that tip has and its ancestor have lacks, and
// nothing that is unreachable from tip. If have is nil, the pack is a clone of depth 1.
func (s *commitStore) checkPack(data []byte, tip, have *commit) error {
	objects, err := verify.DecodePack(data, func(id object.ID) (generated.Object, bool) {
		base, found := s.findObject(id)
		return base, found && have != nil && s.isReachable(id, have)
	})
	if err != nil {
		return err
	}
	for id := range objects {
		if !s.isReachable(id, tip) {
			return fmt.Errorf("the pack holds object %s, which is not reachable from %s", id, tip.id)
		}
	}
	var expected []object.ID
	if have == nil {
		expected = slices.DeleteFunc(append([]object.ID{tip.id, tip.tree}, tip.files[:]...), object.ID.IsZero)
	}
	for current := tip; have != nil && current != have; current = current.parent {
		expected = append(expected, current.id, current.tree, current.blob)
	}
	for _, id := range expected {
		if _, found := objects[id]; !found {
			return fmt.Errorf("the pack for %s lacks object %s", tip.id, id)
		}
	}
	return nil
}

func (s *commitStore) isReachable(id object.ID, tip *commit) bool {
	owner := s.findCommit(id)
	return owner != nil && tip.getAncestor(tip.generation-owner.generation) == owner
}
