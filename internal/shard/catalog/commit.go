package catalog

import (
	"cmp"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// LoggedEffects locates the consecutive effects of a repository that are only in the log.
type LoggedEffects struct {
	// FirstSeq is the first sequence number that no checkpoint has applied to the database.
	FirstSeq uint64
	// Indexes holds the log index of each effect from FirstSeq.
	Indexes []uint64
	// uncapturedCost is the replay cost of the effects after the last checkpoint that began.
	uncapturedCost int
}

// Skip returns the effects after the first count.
func (l LoggedEffects) Skip(count int) LoggedEffects {
	l.FirstSeq, l.Indexes = l.FirstSeq+uint64(count), l.Indexes[count:]
	return l
}

// CountThrough returns the number of effects whose sequence number is at most seq.
func (l LoggedEffects) CountThrough(seq uint64) int {
	if seq < l.FirstSeq {
		return 0
	}
	return int(min(seq-l.FirstSeq+1, uint64(len(l.Indexes))))
}

// CheckWritable fails if repository refuses pushes.
func CheckWritable(repository *model.Repository) error {
	if repository.ReadOnly {
		return status.Errorf(status.Forbidden, "repository %s is read-only", repository.Name)
	}
	return CheckLineage(repository)
}

func (c *Catalog) applyCommit(command *Command) error {
	commit := command.Commit
	current, err := c.GetLiveRepository(commit.Repo)
	if err != nil {
		return err
	}
	if !c.isCommitCurrent(commit, current) {
		return ErrStale
	}
	if command.Version >= model.ClusterVersion4 && slices.ContainsFunc(commit.Pushes, c.hasUsedKey) {
		return ErrStale
	}
	repository := *current
	c.appendEffect(&repository, &commit.Effect)
	c.trackGarbage(&repository, &current.State.Lineage, &commit.Effect.Change, command.Time)
	for _, stage := range commit.Stages {
		c.closeStage(stage, commit.Effect.Change.AddedExtents)
	}
	for i, push := range commit.Pushes {
		repository.LastPushAt = command.Time
		c.attempts.addRecord(attemptRecord{Nonce: command.Attempts[i].Nonce, Index: c.applied}, push.Result, c.version)
		c.putIdempotencyRecord(push.Idempotency, push.IdempotencyRecord, command.Time)
	}
	if commit.CollectionResult != nil {
		c.addCollectionResult(*commit.CollectionResult, command.Time)
	}
	c.addRefEvent(&repository, command)
	c.putRepository(&repository)
	c.observer.OnRepositoryChange(&repository)
	return nil
}

func (c *Catalog) hasUsedKey(push Push) bool {
	record, err := c.GetIdempotencyRecord(push.Idempotency)
	return record != nil || err != nil
}

// CheckCommit returns the error with which commit would fail if it were applied now.
func (c *Catalog) CheckCommit(commit *Commit) error {
	current, err := c.GetLiveRepository(commit.Repo)
	if err == nil && !c.isCommitCurrent(commit, current) {
		return ErrStale
	}
	return err
}

// isCommitCurrent reports whether everything that the owner's decision relied on still holds.
func (c *Catalog) isCommitCurrent(commit *Commit, repository *model.Repository) bool {
	state := &repository.State
	isClosed := func(stage uint64) bool { return getRow[numberRow](&c.overlay, appendNumber(stageTable, stage)) == nil }
	return state.Seq == commit.ExpectedSeq &&
		state.DefaultBranch == commit.ExpectedDefaultBranch &&
		(commit.Effect.Change.DefaultBranch == "" || state.Adoptions.Has(model.AdoptsBranch)) &&
		state.DenyForcePush == commit.ExpectedDenyForcePush &&
		state.Landing == commit.ExpectedLanding &&
		state.LFSMode == commit.ExpectedLFSMode &&
		(commit.ExpectedMaxBytes == nil || *commit.ExpectedMaxBytes == repository.MaxBytes) &&
		(len(commit.Pushes) == 0 || CheckWritable(repository) == nil) &&
		(!repository.IsLineageFrozen || !addsLayers(&state.Lineage, commit.Effect.Change.Lineage)) &&
		!slices.ContainsFunc(commit.Stages, isClosed)
}

// appendEffect advances repository, which the caller then stores, by the entry being applied.
func (c *Catalog) appendEffect(repository *model.Repository, effect *Effect) {
	c.pinRecoveredVersion(repository)
	state, change := &repository.State, &effect.Change
	logged := c.GetLoggedEffects(repository)
	logged.Indexes = append(logged.Indexes, c.applied)
	logged.uncapturedCost += effectReadCost + len(effect.Data)
	for _, rows := range effect.Rows {
		logged.uncapturedCost += len(rows.Data)
	}
	c.effects[state.ID] = logged
	if logged.FirstSeq == 1 && len(logged.Indexes) == 1 {
		c.newDatabaseCount++
	}
	c.needsCheckpoint = c.needsCheckpoint || logged.uncapturedCost >= maxReplayCost

	state.Seq++
	c.recordEpoch(state)
	state.EffectID = change.EffectID
	state.AdoptSettings(change)
	repository.UpdateUsage(change)
	if change.CopiedTargets != nil {
		repository.CopiedTargets = model.MergeTargetLists(model.MaxCopiedTargets, repository.CopiedTargets, change.CopiedTargets)
	}
	assignIfSet(&state.Lineage, change.Lineage)
	repository.InheritedBytes = max(repository.InheritedBytes, change.InheritedBytes)
	state.ForkPoint = cmp.Or(change.ForkPoint, state.ForkPoint)
	if change.HasRewind && state.FirstRewindSeq == 0 {
		state.FirstRewindSeq = state.Seq
	}
	c.publishExtents(repository, change)
}

// GetLoggedEffects returns the effects of an unreleased repository after the last checkpoint.
func (c *Catalog) GetLoggedEffects(repository *model.Repository) LoggedEffects {
	if logged, found := c.effects[repository.State.ID]; found {
		return logged
	}
	return LoggedEffects{FirstSeq: repository.State.Seq + 1}
}
