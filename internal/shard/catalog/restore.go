package catalog

import (
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// A deletion with a restore window frees only the name. The record becomes model.Restorable and keeps
// its database, its extents and its pin on its parent, so restoring it changes nothing but this shard's
// rows. When the window ends, the record becomes model.Deleted. See journal/design/restore-window.md.

// MinimalRestoreWindow, from cluster version 6, is the Command.RestoreWindow of a deletion that has no window and is no purge.
// The repository is collected at once, unless an earlier holder of its name is restorable.
const MinimalRestoreWindow = -1

func makeRestorablePrefix(name string) string { return restorableTable + name + "\x00" }

// listRestorableKeys returns the keys of a restorable repository, whose value is its id.
func listRestorableKeys(repository *model.Repository) [2]string {
	id := string(repository.State.ID[:])
	return [2]string{
		appendNumber(makeRestorablePrefix(repository.Name), ^repository.DeletedIndex),
		appendNumber(restorableSizeTable, ^uint64(repository.SizeBytes)) + id,
	}
}

// deleteWithWindow deletes a live repository or a pending fork, with the restore window of command.
func (c *Catalog) deleteWithWindow(repository model.Repository, command *Command) {
	if repository.Phase == model.Live && command.Expire {
		c.addLifecycleEvent(model.RepoExpiredEvent, &repository, command.Time)
	} else if repository.Phase == model.Live {
		c.addLifecycleEvent(model.RepoDeletedEvent, &repository, command.Time)
	}
	isFinal := command.RestoreWindow == 0 || command.RestoreWindow == MinimalRestoreWindow && c.FindRestorable(repository.Name) == nil
	if isFinal || repository.Phase != model.Live {
		c.addTombstone(&repository, command)
		c.markDeleted(repository)
		return
	}
	c.unindexRepository(&repository)
	repository.Phase = model.Restorable
	repository.DeletedIndex = c.applied
	repository.ExpiresAt = command.Time + command.RestoreWindow
	c.indexRepository(&repository)
	c.putRepository(&repository)
	c.observer.OnRepositoryChange(&repository)
}

// extendRestoreWindow keeps a restorable repository until after the window of the previous holder of its name,
// which a restore would otherwise return in its place. It returns false if there is no such holder.
func (c *Catalog) extendRestoreWindow(repository model.Repository) bool {
	_, id := findFirstRow[model.RepoID](&c.overlay, makeRestorablePrefix(repository.Name), appendNumber("", ^(repository.DeletedIndex-1)))
	if id == nil {
		return false
	}
	c.unindexRepository(&repository)
	repository.ExpiresAt = c.GetRepository(*id).ExpiresAt + 1
	c.indexRepository(&repository)
	c.putRepository(&repository)
	return true
}

// FindRestorable returns the restorable repository that had name last, or nil.
func (c *Catalog) FindRestorable(name string) *model.Repository {
	if _, id := findFirstRow[model.RepoID](&c.overlay, makeRestorablePrefix(name), ""); id != nil {
		return c.GetRepository(*id)
	}
	return nil
}

// ListRestorableUpTo returns the restorable repositories that had the name of last before it, oldest first, and then last.
func (c *Catalog) ListRestorableUpTo(last *model.Repository) (repositories []*model.Repository) {
	for _, id := range scanRows[model.RepoID](&c.overlay, makeRestorablePrefix(last.Name), "") {
		if repository := c.GetRepository(*id); repository.DeletedIndex <= last.DeletedIndex {
			repositories = append(repositories, repository)
		}
	}
	slices.Reverse(repositories)
	return repositories
}

// NewNotRestorableError reports that FindRestorable found nothing.
func NewNotRestorableError(name string) error {
	return status.Errorf(status.NotFound, "no deleted repository %s is within its restore window", name)
}

func (c *Catalog) restoreRepository(command *Command) Outcome {
	name := command.Restore.Name
	if err := c.checkNameFree(name); err != nil {
		return Outcome{Err: err}
	}
	deleted := c.FindRestorable(name)
	if deleted == nil {
		return Outcome{Err: NewNotRestorableError(name)}
	}
	repository := *deleted
	c.unindexRepository(&repository)
	repository.Phase = model.Live
	repository.DeletedIndex = 0
	repository.ExpiresAt = ComputeExpiry(command.Time, command.Restore.TTLSeconds)
	c.indexRepository(&repository)
	c.putRepository(&repository)
	c.addLifecycleEvent(model.RepoCreatedEvent, &repository, command.Time)
	if c.version >= model.ClusterVersion4 && !repository.ParentID.IsZero() {
		c.requestReview(repository.State.ID) // A review during the restore window copies nothing.
	}
	return c.recordResult(command, appendValue(nil, &repository))
}

func (c *Catalog) endRestoreWindow(command *Command) Outcome {
	repository := c.GetRepository(*command.EndRestoreWindow)
	if repository == nil || repository.Phase != model.Restorable {
		// Unavailable has the router repeat the request, which then finds the present holder of the name.
		return Outcome{Err: status.Errorf(status.Unavailable, "repository %s was restored or collected meanwhile", *command.EndRestoreWindow)}
	}
	c.addTombstone(repository, command)
	c.markDeleted(*repository)
	return c.recordResult(command, nil)
}
