package catalog

import (
	"cmp"
	"time"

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
	if progress.AfterName == "" {
		c.scheduleExpiry(command.Time+deletionJobRetention.Milliseconds(), key)
	}
	visitedCount := 0
	for repository := range c.ListByName(job.Namespace+"/", progress.AfterName) {
		switch {
		case repository.LiveIndex > job.MaxLiveIndex:
		case command.SkipsProtected && repository.SurvivesNamespaceDeletion():
			progress.SkippedCount++
		default:
			outcome.Expired = append(outcome.Expired, repository)
		}
		if progress.AfterName, visitedCount = repository.Name, visitedCount+1; visitedCount == DeletionPageSize {
			break
		}
	}
	for _, listed := range outcome.Expired {
		c.deleteWithWindow(*c.GetRepository(listed.State.ID), command)
		if job.Audit != nil {
			record := *job.Audit
			setAuditSubject(&record, listed)
			c.addAuditRecord(&record, command.Time)
		}
	}
	progress.DeletedCount, progress.IsComplete = progress.DeletedCount+len(outcome.Expired), visitedCount < DeletionPageSize
	c.putRow(key, &progress)
	return outcome
}
