package catalog

import (
	"cmp"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// DeletionPageSize bounds the names that one NamespaceDeletion visits.
const DeletionPageSize = 256

// deletionJobRetention is how long a copy of the request gets the counts of the job.
const deletionJobRetention = 25 * time.Hour

// GetDeletionProgress returns the state of the job key, which is zero before its first command.
func (c *Catalog) GetDeletionProgress(key [16]byte) DeletionProgress {
	return *cmp.Or(getRow[DeletionProgress](&c.overlay, deletionJobTable+string(key[:])), new(DeletionProgress))
}

func (c *Catalog) continueDeletion(command *Command) (outcome Outcome) {
	job := command.DeleteNamespace
	if job.Epoch != c.recovery.Epoch {
		return Outcome{Err: status.Errorf(status.Conflict, "a forced recovery has followed the start of the deletion of namespace %s", job.Namespace)}
	}
	progress, key := c.GetDeletionProgress(job.Key), deletionJobTable+string(job.Key[:])
	if progress.IsComplete {
		return outcome
	}
	if progress == (DeletionProgress{}) {
		c.scheduleExpiry(command.Time+deletionJobRetention.Milliseconds(), key)
	}
	outcome.Expired = c.selectDeletionPage(command, &progress)
	for _, listed := range outcome.Expired {
		if repository := c.GetRepository(listed.State.ID); repository.Phase == model.Restorable {
			c.addTombstone(repository, command)
			c.markDeleted(*repository)
		} else {
			c.deleteWithWindow(*repository, command)
		}
		if job.Audit != nil {
			record := *job.Audit
			setAuditSubject(&record, listed)
			c.addAuditRecord(&record, command.Time)
		}
	}
	progress.DeletedCount += len(outcome.Expired)
	c.putRow(key, &progress)
	return outcome
}

// selectDeletionPage returns up to DeletionPageSize repositories to delete, and advances progress past their names.
func (c *Catalog) selectDeletionPage(command *Command, progress *DeletionProgress) (selected []*model.Repository) {
	job, visitedCount := command.DeleteNamespace, 0
	names := c.ListByName(job.Namespace+"/", progress.AfterName)
	if job.EndsRestoreWindows {
		names = slices.Values(c.ListWithRestorable(job.Namespace+"/", progress.AfterName, DeletionPageSize))
	}
	for named := range names {
		holders, skippedCount := []*model.Repository{named}, 0
		if job.EndsRestoreWindows {
			holders = c.ListNamed(named.Name)
		}
		for _, repository := range holders {
			switch {
			case repository.LiveIndex > job.MaxLiveIndex:
			case command.SkipsProtected && repository.SurvivesNamespaceDeletion():
				skippedCount++
			case len(selected) == DeletionPageSize:
				return selected // The next page visits this name again.
			default:
				selected = append(selected, repository)
			}
		}
		progress.AfterName, progress.SkippedCount = named.Name, progress.SkippedCount+skippedCount
		if visitedCount++; visitedCount == DeletionPageSize {
			return selected
		}
	}
	progress.IsComplete = true
	return selected
}
