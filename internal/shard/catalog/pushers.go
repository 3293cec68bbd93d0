package catalog

import (
	"iter"
	"slices"
	"time"

	"gitfleet/internal/model"
)

// A Pusher or PushRecord outlasts its last step by at least pusherRetention. Its expiry row moves once per pusherExpiryInterval.
const pusherRetention, pusherExpiryInterval = 24 * time.Hour, time.Hour

// pushRecordBytes covers the key, the fields and the expiry row of a PushRecord.
const pushRecordBytes = 128

func makePusherKey(step *model.PushStep) string {
	return pusherTable + string(step.Token[:]) + step.Name
}

// GetPusher returns what the logged steps with the name and token of step show about the repository of step.
func (c *Catalog) GetPusher(step *model.PushStep) Pusher {
	pusher := Pusher{Epoch: step.Epoch, Repo: step.Repo}
	stored := getRow[Pusher](&c.overlay, makePusherKey(step))
	if stored == nil {
		return pusher
	}
	if stored.Epoch == step.Epoch && stored.Repo == step.Repo {
		return *stored
	}
	pusher.ExpiresAt, pusher.OtherPushExpiresAt = stored.ExpiresAt, stored.OtherPushExpiresAt
	if stored.HasPush && stored.Repo != step.Repo {
		pusher.OtherPushExpiresAt = stored.ExpiresAt
	}
	if stored.HasPush {
		pusher.Tag, pusher.TagSeq = stored.Tag.Invert(), step.Seq
	} else if stored.OtherPushExpiresAt != 0 {
		pusher.Tag, pusher.TagSeq = stored.Tag, step.Seq
	}
	return pusher
}

func (c *Catalog) recordPushSteps(command *Command) {
	for index := range command.PushSteps {
		c.recordPushStep(&command.PushSteps[index], command)
		if slices.Contains(command.PushRecords, index) {
			c.putPushRecord(&command.PushSteps[index], command.Time)
		}
	}
}

func (c *Catalog) recordPushStep(step *model.PushStep, command *Command) {
	key, pusher := makePusherKey(step), c.GetPusher(step)
	if step.Key != 0 && !step.IsRejected {
		pusher.HasPush, pusher.LastPushSeq = true, max(pusher.LastPushSeq, step.Seq)
	} else if step.Tag != model.NoTag && step.TagSeq >= pusher.TagSeq {
		pusher.Tag, pusher.TagSeq = step.Tag, step.TagSeq
	}
	if pusher.OtherPushExpiresAt <= command.getEarliestTime() {
		pusher.OtherPushExpiresAt = 0
	}
	pusher.ExpiresAt = c.extendPusherExpiry(key, pusher.ExpiresAt, command.Time)
	c.putRow(key, &pusher)
}

// extendPusherExpiry returns the new expiry of the row key. expiresAt is the current one, or 0 for a new row.
func (c *Catalog) extendPusherExpiry(key string, expiresAt, now int64) int64 {
	if minExpiresAt := now + pusherRetention.Milliseconds(); expiresAt < minExpiresAt {
		c.cancelExpiry(expiresAt, key)
		expiresAt = minExpiresAt + pusherExpiryInterval.Milliseconds()
		c.scheduleExpiry(expiresAt, key)
	}
	return expiresAt
}

func makePushRecordPrefix(id model.RepoID, token model.TokenID) string {
	return makeRepoKey(pushRecordTable, id) + string(token[:])
}

// GetPushRecord returns the record of token in the repository id with key, or nil.
func (c *Catalog) GetPushRecord(id model.RepoID, token model.TokenID, key uint64) *PushRecord {
	return getRow[PushRecord](&c.overlay, appendNumber(makePushRecordPrefix(id, token), key))
}

// ScanPushRecords yields the records of token in the repository id, in the order of their keys.
func (c *Catalog) ScanPushRecords(id model.RepoID, token model.TokenID) iter.Seq2[uint64, *PushRecord] {
	return func(yield func(uint64, *PushRecord) bool) {
		for suffix, record := range scanRows[PushRecord](&c.overlay, makePushRecordPrefix(id, token), "") {
			if !yield(parseNumber(suffix), record) {
				return
			}
		}
	}
}

func (c *Catalog) putPushRecord(step *model.PushStep, now int64) {
	key := appendNumber(makePushRecordPrefix(step.Repo, step.Token), step.Key)
	record := PushRecord{Epoch: step.Epoch, FirstSeq: step.FirstSeq, IsRejected: step.IsRejected}
	if previous := getRow[PushRecord](&c.overlay, key); previous != nil {
		if step.IsRejected && !previous.IsRejected && previous.Epoch == step.Epoch {
			record = *previous
		}
		record.ExpiresAt = previous.ExpiresAt
	} else if step.Token.Shard() != model.SystemShard { // No quota bounds the repositories of the admin token or a namespace token either.
		c.addTokenUsage(pushRecordUsageTable, step.Token, pushRecordBytes)
	}
	record.ExpiresAt = c.extendPusherExpiry(key, record.ExpiresAt, now)
	c.putRow(key, &record)
}

func (c *Catalog) removePushRecord(key string) {
	token := model.TokenID([]byte(key[len(pushRecordTable)+len(model.RepoID{}):]))
	c.addTokenUsage(pushRecordUsageTable, token, -pushRecordBytes)
	c.removeRow(key)
}

// GetPushRecordUsage returns the bytes of the PushRecord rows of token, or 0 unless it is a repository token.
func (c *Catalog) GetPushRecordUsage(token model.TokenID) int64 {
	return c.getTokenUsage(pushRecordUsageTable, token)
}
