// Package catalog is the replicated state machine of a data shard: names, sequence
// numbers, pins, published extents, expiry times, revocations and request results.
//
// It is deterministic, reads no clock and does no I/O beyond its Store. A Catalog is not
// safe for concurrent use, except that its read methods may run together. The records it
// returns are immutable.
package catalog

import (
	"iter"
	"strings"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// ErrStale is the outcome of a Commit whose repository changed after it was prepared.
var ErrStale = status.Errorf(status.Unavailable, "the repository changed while the push was being prepared")

// Catalog is the state of one shard at an applied log index.
type Catalog struct {
	overlay
	attempts *attemptLog
	outbox   outboxTail
	// effects locates, per repository, the committed effects after the last checkpoint.
	effects map[model.RepoID]LoggedEffects
	// newDatabaseCount is the number of effects that start at sequence number 1.
	newDatabaseCount int
	// needsCheckpoint is set while the uncapturedCost of a repository is at least maxReplayCost, or
	// unsavedFeedBytes, which counts the feed rows after the last checkpoint that began, at least maxUnsavedFeedBytes.
	needsCheckpoint  bool
	unsavedFeedBytes int64
	// released lists the repositories whose database became garbage after the last checkpoint.
	released []model.RepoID
	// unpinned has the log index at which each repository last lost a pinned version, until a checkpoint.
	unpinned map[model.RepoID]uint64
	// hasRetiredIndex is set by the shard's first command of cluster version 2.
	hasRetiredIndex bool
	// version is that of the current command.
	version model.ClusterVersion
	// remainingSteps bounds the collection that the current command still does.
	remainingSteps int
	// hasRevocations is false only if the revocation table is empty. It saves most requests a lookup.
	hasRevocations bool
	// restoredForkIndex is the result of GetRestoredForkIndex.
	restoredForkIndex uint64
	claims            claimIndexes
	recovery          PinRebuild
	observer          Observer
}

// Observer is told, during Apply, of changes that need work outside the state machine.
type Observer interface {
	// OnRepositoryChange reports a new effect or a deletion.
	OnRepositoryChange(repository *model.Repository)
	// OnExtentChange reports an extent that was published, or whose IsLost has changed.
	OnExtentChange(extent PublishedExtent)
	// OnExtentDrop reports an extent that is no longer published.
	OnExtentDrop(key ExtentKey)
	// OnStageClose reports that those extents of a stage that are not in published are garbage.
	OnStageClose(index, nonce uint64, published []model.Extent)
	// OnCollectionDue reports that NeedsCollection is true, or that a review has been requested.
	OnCollectionDue()
	// OnExpiryChange reports a row that expires at expiresAt.
	OnExpiryChange(expiresAt int64)
}

// Outcome is the result of one command. With Err, the command changed nothing.
type Outcome struct {
	Err error
	// Result is the encoded model.Repository of a Create, FinishFork, Update or Restore, an
	// idempotency record, or the result of the attempt that Resolve found.
	Result []byte
	// Repeated is set if an earlier command produced Result.
	Repeated bool
	// Pins parallels the Forks of a Pin command.
	Pins []*Pin
	// Expired lists the live repositories that Expire or DeleteNamespace deleted.
	Expired []*model.Repository
	// Index is the log index of the command.
	Index uint64
}

// New returns the catalog whose checkpoint at the log index applied is in store.
func New(store Store, applied uint64, observer Observer) *Catalog {
	c := &Catalog{
		overlay:  newOverlay(store, applied),
		effects:  map[model.RepoID]LoggedEffects{},
		unpinned: map[model.RepoID]uint64{},
		observer: observer,
	}
	if c.attempts = getRow[attemptLog](&c.overlay, attemptLogKey); c.attempts == nil {
		c.attempts = new(attemptLog)
	}
	c.loadOutbox()
	c.usage.countedUntil = getRow[model.RepoID](&c.overlay, usageProgressKey)
	c.recovery, c.restoredForkIndex, c.claims.loadedAt = c.loadRecovery(), applied, applied
	_, revocation := findFirstRow[numberRow](&c.overlay, revocationTable, "")
	c.hasRevocations, c.hasRetiredIndex = revocation != nil, getRow[numberRow](&c.overlay, retiredIndexKey) != nil
	return c
}

// Apply executes the committed entry at index. A nil command only advances the index.
func (c *Catalog) Apply(index uint64, command *Command) Outcome {
	c.applied = index
	var outcome Outcome
	if command != nil {
		c.attempts.advanceTime(index, command.Time)
		c.version = command.Version
		c.beginCollection(command.Version)
		c.beginUsage()
		outcome = c.applyWithAudit(command)
		c.finishUsage()
		if outcome.Err == nil {
			c.recordPushSteps(command)
			c.recordFeedDeliveries(command.FeedDeliveries)
			c.trimOutbox(command.TrimOutbox)
		}
	}
	outcome.Index = index
	return outcome
}

// applyOnce executes command unless one of its attempts is void, one of its tokens is revoked, or its idempotency key has a result.
func (c *Catalog) applyOnce(command *Command) Outcome {
	for _, attempt := range command.Attempts {
		if err := c.CheckAttempt(attempt); err != nil {
			return Outcome{Err: err}
		}
	}
	if err := c.checkTokens(command); err != nil {
		return Outcome{Err: err}
	}
	if idempotencyRecord, err := c.GetIdempotencyRecord(command.Idempotency); err != nil || idempotencyRecord != nil {
		return Outcome{Err: err, Result: idempotencyRecord, Repeated: true}
	}
	switch {
	case command.Commit != nil && command.Commit.IsFinal:
		return Outcome{Err: c.applyFinalCommit(command)}
	case command.Commit != nil:
		return Outcome{Err: c.applyCommit(command)}
	case command.Create != nil:
		return c.createRepository(command)
	case command.Pin != nil:
		return c.addPins(command.Pin)
	case command.FinishFork != nil:
		return c.finishFork(command)
	case command.Update != nil:
		return c.updateRepository(command)
	case command.Delete != nil:
		return c.deleteRepository(command)
	case command.DeleteNamespace != nil:
		return c.continueDeletion(command)
	case command.Restore != nil:
		return c.restoreRepository(command)
	case command.Import != nil:
		return Outcome{Err: c.applyImport(command.Import, command.Time)}
	case command.LinkFork != nil:
		return Outcome{Err: c.linkFork(command.LinkFork)}
	case command.EndRestoreWindow != nil:
		return c.endRestoreWindow(command)
	case command.ChargeFork != nil:
		return Outcome{Err: c.chargeFork(command.ChargeFork)}
	case command.CancelFork != nil:
		return Outcome{Err: c.cancelFork(*command.CancelFork)}
	case command.Derive != nil:
		return Outcome{Err: c.recordTokenIssuance(command.Derive)}
	case command.SkipEffects != nil:
		return Outcome{Err: c.skipEffects(command.SkipEffects, command.Time)}
	case command.Resolve != nil:
		return c.resolveAttempt(*command.Resolve)
	case command.PutIdempotencyRecord != nil:
		return c.recordResult(command, command.PutIdempotencyRecord)
	case command.ReserveKey != nil:
		return Outcome{Err: c.reserveKey(command.ReserveKey, command.Time)}
	case command.AbortFork != nil:
		c.abortFork(*command.AbortFork)
	case command.Unpin != nil:
		c.removePin(*command.Unpin)
	case command.UnpinVersions != nil:
		c.unpinVersions(command.UnpinVersions)
	case command.Purge != nil:
		c.purgeRepository(*command.Purge)
	case command.OpenStage != 0:
		c.insertRow(appendNumber(stageTable, c.applied), new(numberRow(command.OpenStage)))
	case command.DiscardStage != 0:
		c.closeStage(command.DiscardStage, nil)
	case command.Revoke != nil:
		return Outcome{Err: c.revokeToken(command.Revoke)}
	case command.AppendEvents != nil:
		c.appendToFeeds(command)
	case command.CreditCopies != nil:
		c.creditCopies(command.CreditCopies)
	case command.PinRebuild != nil:
		c.advancePinRebuild(command.PinRebuild)
	case command.RebuildPins != nil:
		c.rebuildPins(command.RebuildPins)
	case command.RecordPins != nil:
		c.recordPinnedAncestors(command.RecordPins)
	case command.MarkLost != nil:
		c.setExtentsLost(command.MarkLost, true)
	case command.ClearLost != nil:
		c.setExtentsLost(command.ClearLost, false)
	case command.ReviewLineage != nil:
		c.requestReview(*command.ReviewLineage)
	case command.FreezeLineage != nil:
		c.freezeLineage(*command.FreezeLineage)
	case command.FinishReview != nil:
		c.finishReview(command.FinishReview)
	case command.FinishCollection != nil:
		c.finishCollection(command)
	case command.MarkGarbage != nil:
		c.markGarbage(*command.MarkGarbage, command.Time)
	case command.MarkLostLayers != nil:
		c.markLostLayers(command.MarkLostLayers)
	case command.AddClonedTips != nil:
		c.addClonedTips(command.AddClonedTips)
	case command.Collect:
		c.continueCollection()
	case command.Expire:
		return c.applyExpire(command)
	}
	return Outcome{}
}

// GetAppliedIndex returns the index of the last applied entry.
func (c *Catalog) GetAppliedIndex() uint64 { return c.applied }

// GetRepository returns the record of id in any phase, or nil.
func (c *Catalog) GetRepository(id model.RepoID) *model.Repository {
	return getRow[model.Repository](&c.overlay, makeRepoKey(repositoryTable, id))
}

// GetLiveRepository returns the record of id, or NotFound unless it is live.
func (c *Catalog) GetLiveRepository(id model.RepoID) (*model.Repository, error) {
	if repository := c.GetRepository(id); repository != nil && repository.Phase == model.Live {
		return repository, nil
	}
	return nil, status.Errorf(status.NotFound, "repository %s does not exist", id)
}

// FindRepository returns the live repository or pending fork that holds name, or nil.
func (c *Catalog) FindRepository(name string) *model.Repository {
	if id := getRow[model.RepoID](&c.overlay, nameTable+name); id != nil {
		return c.GetRepository(*id)
	}
	return nil
}

// ListByName yields, in name order, the live repositories whose name has prefix and
// sorts after afterName.
func (c *Catalog) ListByName(prefix, afterName string) iter.Seq[*model.Repository] {
	return func(yield func(*model.Repository) bool) {
		for name, id := range scanRows[model.RepoID](&c.overlay, nameTable, max(prefix, afterName+"\x00")) {
			if !strings.HasPrefix(name, prefix) {
				return
			}
			if repository := c.GetRepository(*id); repository.Phase == model.Live && !yield(repository) {
				return
			}
		}
	}
}

// ListByID yields, in id order, the records of every phase whose id sorts after afterID.
func (c *Catalog) ListByID(afterID model.RepoID) iter.Seq[*model.Repository] {
	return func(yield func(*model.Repository) bool) {
		for _, repository := range scanRows[model.Repository](&c.overlay, repositoryTable, string(afterID[:])+"\x00") {
			if !yield(repository) {
				return
			}
		}
	}
}

// IsReleased reports whether nothing can read repository again: it is deleted and has no pins.
func IsReleased(repository *model.Repository) bool {
	return repository == nil || repository.Phase == model.Deleted && repository.PinCount == 0
}

func (c *Catalog) putRepository(repository *model.Repository) {
	c.trackRestoredFork(repository)
	c.putRow(makeRepoKey(repositoryTable, repository.State.ID), repository)
}
