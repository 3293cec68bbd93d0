package catalog

import (
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func (c *Catalog) checkNameFree(name string) error {
	switch holder := c.FindRepository(name); {
	case holder == nil:
		return nil
	case holder.Phase == model.PendingFork:
		// The pending fork may still be aborted, so the name is neither free nor taken.
		return status.Errorf(status.Unavailable, "repository %s is being created", name)
	}
	return status.Errorf(status.NameExists, "repository %s already exists", name)
}

// indexRepository adds the rows that lead to a record in any phase but model.Deleted and model.Importing.
func (c *Catalog) indexRepository(repository *model.Repository) {
	id := repository.State.ID
	c.scheduleExpiry(repository.ExpiresAt, makeRepoKey(repositoryTable, id))
	if repository.Phase == model.Restorable {
		for _, key := range listRestorableKeys(repository) {
			c.insertRow(key, &id)
		}
		return
	}
	c.insertRow(nameTable+repository.Name, &id)
	c.indexLabels(repository)
}

// unindexRepository reverses indexRepository.
func (c *Catalog) unindexRepository(repository *model.Repository) {
	if repository.Phase == model.Importing {
		return
	}
	c.cancelExpiry(repository.ExpiresAt, makeRepoKey(repositoryTable, repository.State.ID))
	if repository.Phase == model.Restorable {
		for _, key := range listRestorableKeys(repository) {
			c.removeRow(key)
		}
		return
	}
	c.removeRow(nameTable + repository.Name)
	c.unindexLabels(repository)
}

func (c *Catalog) createRepository(command *Command) Outcome {
	repository := command.Create
	if err := c.checkNameFree(repository.Name); err != nil {
		return Outcome{Err: err}
	}
	id := repository.State.ID
	if c.GetRepository(id) != nil {
		return Outcome{Err: status.Errorf(status.Unavailable, "repository id %s is in use", id)}
	}
	c.insertRow(makeRepoKey(repositoryTable, id), repository)
	c.indexRepository(repository)
	if repository.Phase == model.PendingFork {
		c.insertRow(makeRepoKey(unfinalizedTable, id), new(numberRow))
		return Outcome{}
	}
	c.addLifecycleEvent(model.RepoCreatedEvent, repository, command.Time)
	return c.recordResult(command, appendValue(nil, repository))
}

// maxForkBranches bounds model.RepoState.ForkBranches.
const maxForkBranches = 16

// maxLabelCount is api.MaxLabelCount. It decides the outcome of log entries, so a change needs a cluster version.
const maxLabelCount = 16

func (c *Catalog) updateRepository(command *Command) Outcome {
	current, err := c.GetLiveRepository(command.Update.Repo)
	if err != nil {
		return Outcome{Err: err}
	}
	repository, settings := *current, command.Update.Settings
	if settings.Label != nil {
		settings.Labels = new(current.Labels.ApplyChange(settings.Label))
		if len(*settings.Labels) > maxLabelCount {
			return Outcome{Err: status.Errorf(status.Invalid, "label %q would exceed the limit of %d labels: delete another one first", settings.Label.Key, maxLabelCount)}
		}
	}
	if settings.TTLSeconds != nil {
		key := makeRepoKey(repositoryTable, repository.State.ID)
		c.cancelExpiry(repository.ExpiresAt, key)
		repository.ExpiresAt = ComputeExpiry(command.Time, *settings.TTLSeconds)
		c.scheduleExpiry(repository.ExpiresAt, key)
	}
	if settings.DefaultBranch != nil {
		repository.State.DefaultBranch = *settings.DefaultBranch
		repository.State.Adoptions &^= model.AdoptsBranch
	}
	assignIfSet(&repository.State.DenyForcePush, settings.DenyForcePush)
	assignIfSet(&repository.State.Landing, settings.Landing)
	assignIfSet(&repository.State.LFSMode, settings.LFSMode)
	assignIfSet(&repository.ReadOnly, settings.ReadOnly)
	assignIfSet(&repository.MaxBytes, settings.MaxBytes)
	if command.Version >= model.ClusterVersion4 {
		updateSelfProtection(&repository, current, &settings)
		isUnwrittenFork := current.State.Seq == 0 && len(current.State.Lineage.Ancestors) > 0
		branches, previous := current.State.ForkBranches, current.State.DefaultBranch
		if isUnwrittenFork && settings.DefaultBranch != nil && len(branches) < maxForkBranches && !slices.Contains(branches, previous) {
			repository.State.ForkBranches = append(slices.Clip(branches), previous)
		}
	} else if settings.ReadOnly != nil && *settings.ReadOnly || settings.DenyForcePush != nil && *settings.DenyForcePush {
		repository.IsSelfProtected = false
	}
	if settings.Labels != nil {
		c.unindexLabels(&repository)
		repository.Labels = *settings.Labels
		c.indexLabels(&repository)
	}
	c.putRepository(&repository)
	return c.recordResult(command, appendValue(nil, &repository))
}

// updateSelfProtection attributes each protection that settings names to the caller, who is no repository token.
func updateSelfProtection(updated, previous *model.Repository, settings *model.RepoSettings) {
	selfChosen := previous.SelfProtections
	if previous.IsSelfProtected {
		selfChosen = previous.GetProtections()
	}
	selfChosen &^= model.NewProtections(settings.ReadOnly != nil, settings.DenyForcePush != nil)
	updated.SelfProtections = selfChosen
	updated.IsSelfProtected = selfChosen != 0 && selfChosen == updated.GetProtections()
}

func assignIfSet[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

func (c *Catalog) deleteRepository(command *Command) Outcome {
	repository, err := c.GetLiveRepository(*command.Delete)
	if err != nil {
		return Outcome{Err: err}
	}
	if command.ByRepositoryToken && repository.IsProtected() {
		return Outcome{Err: status.Errorf(status.Forbidden,
			"repository %q has read_only or deny_force_push set: deleting it requires a namespace write token or the admin token", repository.Name)}
	}
	if command.RequiresUnwritten {
		if err := CheckUnwritten(repository, command.Version); err != nil {
			return Outcome{Err: err}
		}
	}
	if command.SkipsProtected && repository.SurvivesNamespaceDeletion() {
		return Outcome{Err: NewProtectedError(repository.Name)}
	}
	c.deleteWithWindow(*repository, command)
	return c.recordResult(command, nil)
}

// CheckUnwritten fails unless repository has never had a ref. Before cluster version 6, any effect counts, also an LFS upload.
func CheckUnwritten(repository *model.Repository, version model.ClusterVersion) error {
	// A restore writes refs without events.
	hasOnlyEventlessEffects := version >= model.ClusterVersion6 && repository.Origin == nil && repository.EventlessCount == repository.State.Seq
	if repository.State.Seq > 0 && !hasOnlyEventlessEffects || !repository.ParentID.IsZero() {
		return status.Errorf(status.Conflict, "repository %q is a fork or has been written to, so if_unwritten keeps it", repository.Name)
	}
	return nil
}

// NewProtectedError returns the error of a Delete with SkipsProtected.
func NewProtectedError(name string) error {
	return status.Errorf(status.Forbidden, "repository %s has read_only or deny_force_push set", name)
}

// markDeleted deletes a repository or pending fork finally. Its data stays while it is pinned.
func (c *Catalog) markDeleted(repository model.Repository) {
	c.pinRecoveredVersion(&repository)
	c.removeGarbageMark(&repository)
	c.unindexRepository(&repository)
	repository.Phase = model.Deleted
	c.putRepository(&repository)
	if repository.State.Seq > 0 {
		c.sweepExtents(string(repository.State.ID[:]), "")
	}
	c.releaseIfUnused(&repository)
	c.reviewIfDeleted(&repository)
	c.requestFinalCommit(&repository)
	c.observer.OnRepositoryChange(&repository)
}

// releaseIfUnused gives up the database of a repository that neither it nor a fork can read.
func (c *Catalog) releaseIfUnused(repository *model.Repository) {
	if id := repository.State.ID; IsReleased(repository) {
		c.removeEffects(id)
		delete(c.unpinned, id)
		c.released = append(c.released, id)
		c.putRow(makeRepoKey(unfinalizedTable, id), new(numberRow))
	}
}

func (c *Catalog) purgeRepository(id model.RepoID) {
	if repository := c.GetRepository(id); repository != nil && IsReleased(repository) {
		if repository.HasClonedTips {
			c.removeRow(makeRepoKey(clonedTipTable, id))
		}
		c.removeRow(makeRepoKey(unfinalizedTable, id))
		c.removeRow(makeRepoKey(repositoryTable, id))
	}
}

// ListUnfinalized returns up to limit repositories after afterID that need a step from the shard's leader.
// A pending fork that nobody is creating needs AbortFork. A released repository needs
// Unpin in the shard of its parent, if it has one, and then Purge.
func (c *Catalog) ListUnfinalized(afterID model.RepoID, limit int) []*model.Repository {
	var repositories []*model.Repository
	for id := range scanRows[numberRow](&c.overlay, unfinalizedTable, string(afterID[:])+"\x00") {
		if repositories = append(repositories, c.GetRepository(parseRepoID(id))); len(repositories) == limit {
			break
		}
	}
	return repositories
}
