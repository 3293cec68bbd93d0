package catalog

import (
	"bytes"
	"slices"

	"gitfleet/internal/model"
)

// MaxClonedTips bounds the `.have` lines that clones add to the advertisement for a push, at 51 bytes each.
const MaxClonedTips = 1024

// GetClonedTips returns the cloned tips of repository, newest first. The caller must not modify them.
func (c *Catalog) GetClonedTips(repository *model.Repository) ClonedTips {
	if repository.HasClonedTips {
		if stored := getRow[ClonedTips](&c.overlay, makeRepoKey(clonedTipTable, repository.State.ID)); stored != nil {
			return *stored
		}
	}
	return ClonedTips{Repo: repository.State.ID, CollectedSeq: repository.State.Collected.End}
}

// addClonedTips ignores commits that a collection may have removed since, and drops such stored ones.
func (c *Catalog) addClonedTips(added *ClonedTips) {
	current, err := c.GetLiveRepository(added.Repo)
	if err != nil || added.CollectedSeq != current.State.Collected.End {
		return
	}
	merged, hashSize := *added, current.State.Format.Size()
	merged.Hashes = slices.Clone(added.Hashes)
	if stored := c.GetClonedTips(current); stored.CollectedSeq == added.CollectedSeq {
		addedHashes := slices.SortedFunc(slices.Chunk(added.Hashes, hashSize), bytes.Compare)
		for hash := range slices.Chunk(stored.Hashes, hashSize) {
			if _, isAdded := slices.BinarySearchFunc(addedHashes, hash, bytes.Compare); !isAdded && len(merged.Hashes) < MaxClonedTips*hashSize {
				merged.Hashes = append(merged.Hashes, hash...)
			}
		}
	}
	c.putRow(makeRepoKey(clonedTipTable, added.Repo), &merged)
	if !current.HasClonedTips {
		repository := *current
		repository.HasClonedTips = true
		c.putRepository(&repository)
	}
}
