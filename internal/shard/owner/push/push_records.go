package push

import (
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/pushdedup"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// This file stores each pushdedup.Record as a catalog.PushRecord. An accepted push by a repository token has none,
// unless it is a landing or ignores a redirect.

// isRepositoryToken reports whether token is valid for only one repository, so that no later one of its name accepts it.
func isRepositoryToken(token model.TokenID) bool { return token.Shard() != model.SystemShard }

func (l Leader) newPushStep(state *pushdedup.State, target *shardapi.Target) model.PushStep {
	return model.PushStep{Name: target.Name, Token: state.Token, Epoch: model.GetRecoveryEpoch(l.Term), Repo: state.Repo, Seq: state.Seq}
}

// readPusher completes state, whose Records are nil unless mayHaveRecords is true.
func (l Leader) readPusher(c *catalog.Catalog, state *pushdedup.State, target *shardapi.Target) {
	if state.Records != nil {
		pusher := c.GetPusher(new(l.newPushStep(state, target)))
		state.IsNameReused = !isRepositoryToken(state.Token) && pusher.OtherPushExpiresAt != 0
		state.TagState = pushdedup.TagState{Tag: pusher.Tag, Seq: pusher.TagSeq}
	}
}

// mayHaveRecords saves most pushes all but one read of the catalog.
func mayHaveRecords(c *catalog.Catalog, token model.TokenID) bool {
	return !isRepositoryToken(token) || c.GetPushRecordUsage(token) > 0
}

func convertRecord(key uint64, row *catalog.PushRecord) pushdedup.Record {
	return pushdedup.Record{Key: key, FirstSeq: row.FirstSeq, IsRejected: row.IsRejected}
}

// listRefRecords returns the records that decide on a redirect.
func listRefRecords(c *catalog.Catalog, state *pushdedup.State) map[uint64]pushdedup.Record {
	if !mayHaveRecords(c, state.Token) {
		return nil
	}
	records := map[uint64]pushdedup.Record{}
	if !state.HasRewind { // The records of refs matter only after a rewind.
		key := pushdedup.NewRedirectRecord().Key
		if row := c.GetPushRecord(state.Repo, state.Token, key); row != nil {
			records[key] = convertRecord(key, row)
		}
		return records
	}
	for key, row := range c.ScanPushRecords(state.Repo, state.Token) {
		if key >= pushdedup.IdentityKeyStart || len(records) == maxScannedRecords {
			break
		}
		records[key] = convertRecord(key, row)
	}
	return records
}

// listPushRecords returns the records that decide on push, or nil if the token has none at all.
func listPushRecords(c *catalog.Catalog, state *pushdedup.State, push *pushdedup.Push) map[uint64]pushdedup.Record {
	if !mayHaveRecords(c, state.Token) {
		return nil
	}
	records := map[uint64]pushdedup.Record{}
	for _, key := range push.ListKeys() {
		if row := c.GetPushRecord(state.Repo, state.Token, key); row != nil {
			records[key] = convertRecord(key, row)
		}
	}
	return records
}

func hasTagRecord(c *catalog.Catalog, target *shardapi.Target, push *pushdedup.Push) bool {
	return push.IgnoresRedirect && c.GetPushRecord(model.RepoID{}, target.TokenID, push.ComputeTagKey(target.Name)) != nil
}

// addPushSteps adds to command what must be committed with result, the decision of write.
func (l Leader) addPushSteps(command *catalog.Command, write *QueuedWrite, result *model.PushResult) {
	checked := write.Checked
	if checked == nil {
		return
	}
	push, state := &checked.Push, &checked.state
	step := l.newPushStep(state, &write.Call.Request.Target)
	isAccepted := len(pushdedup.ListRejected(push.Updates, result)) < len(push.Updates)
	if isAccepted {
		addTagStep(command, step, state.AdvanceTag(push))
	}
	if !isRepositoryToken(state.Token) && (isAccepted || push.MayBeResent) { // The step updates a catalog.Pusher.
		step.Key, step.FirstSeq = push.ComputeUpdatesKey(), state.Seq
		command.PushSteps = append(command.PushSteps, step)
	}
	l.addRecords(command, step, state.ListRecords(push, result))
	if !state.IsAtRecordLimit && push.NeedsTagRecord(result) {
		// The zero repository id holds the records that outlast a repository.
		nameStep := model.PushStep{Token: step.Token, Epoch: step.Epoch}
		l.addRecords(command, nameStep, []pushdedup.Record{{Key: push.ComputeTagKey(step.Name)}})
	}
	if push.IgnoresRedirect {
		l.getPendingStamps(state).RecordResult(push, result)
	}
}

func addTagStep(command *catalog.Command, step model.PushStep, next pushdedup.TagState) {
	if next.Tag != model.NoTag {
		step.Tag, step.TagSeq = next.Tag, next.Seq
		command.PushSteps = append(command.PushSteps, step)
	}
}

// addRecords keeps the FirstSeq of a record that exists. If the catalog is closed, the command fails too.
func (l Leader) addRecords(command *catalog.Command, step model.PushStep, records []pushdedup.Record) {
	if len(records) == 0 {
		return
	}
	_ = l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		for _, record := range records {
			step.Key, step.FirstSeq, step.IsRejected = record.Key, record.FirstSeq, record.IsRejected
			if row := c.GetPushRecord(step.Repo, step.Token, step.Key); row != nil {
				step.FirstSeq = min(step.FirstSeq, row.FirstSeq)
			}
			command.PushRecords = append(command.PushRecords, len(command.PushSteps))
			command.PushSteps = append(command.PushSteps, step)
		}
		return nil
	})
}

func (l Leader) newRedirectCommand(write *QueuedWrite) *catalog.Command {
	command := new(catalog.Command)
	state := &write.Checked.state
	step := l.newPushStep(state, &write.Call.Request.Target)
	addTagStep(command, step, state.SkipTag(&write.Checked.Push))
	l.addRecords(command, step, []pushdedup.Record{pushdedup.NewRedirectRecord()})
	return command
}

// logPushSteps commits the steps of command if it has a record. They change no ref, so no error is status.OutcomeUnknown.
func (l Leader) logPushSteps(command *catalog.Command) error {
	if len(command.PushRecords) == 0 {
		return nil
	}
	_, err := l.Propose(&catalog.Command{PushSteps: command.PushSteps, PushRecords: command.PushRecords})
	if status.GetCode(err) == status.OutcomeUnknown {
		return status.Errorf(status.Unavailable, "log the records of a push: %v", err)
	}
	return err
}

// logRejection returns batchErr, the error of batch, once the records that it needs are committed.
func (l Leader) logRejection(batch []*QueuedWrite, batchErr error) error {
	if !isRejection(batchErr) || len(batch) > 1 && status.GetCode(batchErr) == status.LimitExceeded { // The queue repeats each of these.
		return batchErr
	}
	command := new(catalog.Command)
	for _, write := range batch {
		if !write.isAnswered {
			l.addPushSteps(command, write, &model.PushResult{UnpackError: batchErr.Error()})
		}
	}
	if err := l.logPushSteps(command); err != nil {
		return err
	}
	return batchErr
}
