package catalog

import (
	"time"

	"gitfleet/internal/model"
)

// tombstoneRetention counts from the last push, so a repository that has passed the default restore window needs no Tombstone.
const tombstoneRetention = time.Hour

// addTombstone accompanies the final deletion of repository by command.
func (c *Catalog) addTombstone(repository *model.Repository, command *Command) {
	expiresAt := repository.LastPushAt + tombstoneRetention.Milliseconds()
	if command.Version < model.ClusterVersion4 || repository.LastPushAt == 0 || expiresAt <= command.getEarliestTime() {
		return
	}
	state := &repository.State
	key := makeRepoKey(tombstoneTable, state.ID)
	c.putRow(key, &Tombstone{Name: repository.Name, LastEventSeq: state.Seq - min(repository.EventlessCount, state.Seq), Epochs: state.Epochs})
	c.scheduleExpiry(expiresAt, key)
}

// GetTombstone returns the Tombstone of the repository id, or nil.
func (c *Catalog) GetTombstone(id model.RepoID) *Tombstone {
	return getRow[Tombstone](&c.overlay, makeRepoKey(tombstoneTable, id))
}
