package kernel

import (
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
)

// CheckSpaceForAudit keeps a change that a token can repeat without end from taking the space that deletions need.
// record may be nil.
func (l Leader) CheckSpaceForAudit(record *model.AuditRecord) error {
	if record == nil {
		return nil
	}
	return l.Config.Disk.CheckOwnerSpace(diskspace.MinForAuditedChanges)
}

// CheckAuditLimit precedes a fork, the only audited change that a repository token can repeat.
// It fails if the tokens of record.ChargedRepo have used up their share of this shard's audit records,
// unless the request repeats idempotency. Both may be nil. Requests that have passed the check can exceed the limit by their own records.
func (l Leader) CheckAuditLimit(c *catalog.Catalog, record *model.AuditRecord, idempotency *model.Idempotency) error {
	if record == nil || record.ChargedRepo.IsZero() {
		return nil
	}
	usedBytes, limitBytes := c.GetAuditUsage(record.ChargedRepo), l.ComputeRecordLimit(c.GetRepository(record.ChargedRepo))
	if record.ChargedRepo.Shard() != l.ShardID { // The records of forks are spread over all shards.
		limitBytes /= int64(l.Config.Directory.GetShardCount())
	}
	if usedBytes < limitBytes {
		return nil
	}
	if result, err := c.GetIdempotencyRecord(idempotency); result != nil || err != nil {
		return err
	}
	return status.Errorf(status.LimitExceeded, "the audit records of this repository's tokens take %d bytes in shard %d, and their limit is %d; "+
		"they expire after 72 hours: use a namespace token until then", usedBytes, l.ShardID, limitBytes)
}
