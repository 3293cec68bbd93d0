package catalog

import (
	"encoding/binary"
	"slices"

	"gitfleet/internal/model"
)

// GetUnknownAncestorID returns the id that a fork in shard adds to its PinnedAncestors before it releases a restored
// fork, whose own ancestors may be unknown. No repository has that id.
func GetUnknownAncestorID(shard model.ShardID) (id model.RepoID) {
	binary.BigEndian.PutUint32(id[:], uint32(shard))
	return id
}

// IsUnknownAncestorID reports whether id is a result of GetUnknownAncestorID.
func IsUnknownAncestorID(id model.RepoID) bool { return id == GetUnknownAncestorID(id.Shard()) }

// IsRestoredFork reports whether record is a fork that was restored from a backup, or that has released one.
func IsRestoredFork(record *model.Repository) bool {
	return !record.ParentID.IsZero() && (record.Origin != nil || slices.ContainsFunc(record.PinnedAncestors, IsUnknownAncestorID))
}

// GetRestoredForkIndex returns a log index after which no command has stored a record for which IsRestoredFork holds.
// The value is not replicated.
func (c *Catalog) GetRestoredForkIndex() uint64 { return c.restoredForkIndex }

func (c *Catalog) trackRestoredFork(record *model.Repository) {
	if IsRestoredFork(record) {
		c.restoredForkIndex = c.applied
	}
}

func (c *Catalog) linkFork(link *LinkFork) error {
	current, err := c.GetLiveRepository(link.Key.Fork)
	if err != nil {
		return err
	}
	if current.ParentID != link.ExpectedParent {
		return ErrStale
	}
	fork := *current
	fork.PinnedAncestors = slices.DeleteFunc(slices.Clone(fork.PinnedAncestors), func(id model.RepoID) bool { return id == link.Key.Parent || id == fork.ParentID })
	fork.ParentID, fork.PinnedAncestors = link.Key.Parent, append(fork.PinnedAncestors, fork.ParentID)
	c.putRepository(&fork)
	return nil
}
