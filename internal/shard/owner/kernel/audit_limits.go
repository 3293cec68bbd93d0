package kernel

import (
	"cmp"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
)

// No deletion frees an audit record or an idempotency record, so each request that a token can repeat without end
// checks their usage. Requests that have passed a check can exceed a limit by their own records.
// See journal/design/record-limits.md.

const (
	// The records of a namespace may take 1/namespaceDiskDivisor of a node's disk. Its repository tokens stop at half of that.
	namespaceDiskDivisor = 8
	// NamespaceAllowanceBytes is the least limit of a namespace, and its limit on a disk that refuses large pushes.
	NamespaceAllowanceBytes = 16 << 20
	// RepositoryAllowanceBytes lets each repository have a few changes of each ChangeKind in a namespace that is at its limit.
	RepositoryAllowanceBytes = 4 << 10
)

// ChangeKind selects one of a repository's allowances, so that changes of its settings cannot prevent its restore or collection.
type ChangeKind string

// The kinds of change.
const (
	SettingsChange   ChangeKind = ""
	RestoreChange    ChangeKind = "/restore"
	CollectionChange ChangeKind = "/collection"
)

// CheckSpaceForAudit keeps a change that a token can repeat without end from taking the space that deletions need.
// record may be nil.
func (l Leader) CheckSpaceForAudit(record *model.AuditRecord) error {
	if record == nil {
		return nil
	}
	return l.Config.Disk.CheckOwnerSpace(diskspace.MinForAuditedChanges)
}

// CheckAuditLimit precedes a creation, a fork or a new token. It fails if record.ChargedRepo or the namespace has reached
// its limit, unless the request repeats idempotency. record and idempotency may be nil.
func (l Leader) CheckAuditLimit(c *catalog.Catalog, record *model.AuditRecord, idempotency *model.Idempotency) error {
	if record == nil {
		return nil
	}
	err := l.checkChargedRepository(c, record.ChargedRepo)
	return exemptRepetition(c, idempotency, cmp.Or(err, l.checkNamespaceUsage(c, record.Namespace, record.TokenID)))
}

// ChargeChange returns record, which may be nil, charged to the changes of kind to the repository id.
// It fails if those have used RepositoryAllowanceBytes and the namespace has reached its limit.
func (l Leader) ChargeChange(c *catalog.Catalog, record *model.AuditRecord, id model.RepoID, kind ChangeKind) (*model.AuditRecord, error) {
	if record == nil || record.TokenID.IsZero() {
		return record, nil
	}
	account := catalog.DeriveAccountID("/" + id.String() + string(kind))
	charged := *record
	charged.ChargedRepo = model.RepoID(account)
	if c.GetAccountUsage(account) < RepositoryAllowanceBytes {
		return &charged, nil
	}
	return &charged, l.checkNamespaceUsage(c, record.Namespace, record.TokenID)
}

// exemptRepetition returns refusal, unless idempotency has a record.
func exemptRepetition(c *catalog.Catalog, idempotency *model.Idempotency, refusal error) error {
	if refusal == nil {
		return nil
	}
	if result, err := c.GetIdempotencyRecord(idempotency); result != nil || err != nil {
		return err
	}
	return refusal
}

func (l Leader) checkChargedRepository(c *catalog.Catalog, id model.RepoID) error {
	if id.IsZero() {
		return nil
	}
	getUsage := func(c *catalog.Catalog) int64 { return c.GetAuditUsage(id) }
	usedBytes, limitBytes := getUsage(c), l.ComputeRecordLimit(c.GetRepository(id))
	if id.Shard() != l.ShardID { // The records of forks are in the shards of their names.
		usedBytes = l.estimateNodeUsage(c, model.TokenID(id), getUsage, limitBytes)
	}
	if usedBytes < limitBytes {
		return nil
	}
	return status.Errorf(status.LimitExceeded, "the audit records of this repository's tokens take %d bytes on the node of shard %d, and their limit is %d; "+
		"they expire after 72 hours: use a namespace token until then", usedBytes, l.ShardID, limitBytes)
}

// checkNamespaceUsage never refuses the admin token, whose id is zero.
func (l Leader) checkNamespaceUsage(c *catalog.Catalog, namespace string, token model.TokenID) error {
	if token.IsZero() {
		return nil
	}
	account := catalog.DeriveAccountID(namespace)
	getUsage := func(c *catalog.Catalog) int64 { return c.GetAccountUsage(account) }
	limitBytes := l.Config.Disk.GetTotalBytes() / namespaceDiskDivisor
	if token.Shard() != model.SystemShard {
		limitBytes /= 2
	}
	limitBytes = max(limitBytes, NamespaceAllowanceBytes)
	code := status.LimitExceeded
	if err := l.Config.Disk.CheckOwnerSpace(diskspace.MinForExtents); err != nil {
		limitBytes, code = NamespaceAllowanceBytes, status.GetCode(err)
	}
	if usedBytes := l.estimateNodeUsage(c, account, getUsage, limitBytes); usedBytes >= limitBytes {
		return status.Errorf(code, "the audit and idempotency records of namespace %s take %d bytes on the node of shard %d, whose disk has room for %d; "+
			"they expire within 72 hours: use the admin token or add disk space until then", namespace, usedBytes, l.ShardID, limitBytes)
	}
	return nil
}

// estimateNodeUsage returns the usage of account in all replicas of this node, or only that in c if it is below an equal share of limitBytes.
func (l Leader) estimateNodeUsage(c *catalog.Catalog, account model.TokenID, getUsage func(*catalog.Catalog) int64, limitBytes int64) int64 {
	usedBytes := getUsage(c)
	if usedBytes < limitBytes/int64(l.Config.Directory.GetShardCount()) {
		return usedBytes
	}
	return max(usedBytes, l.Config.Replicas.GetNodeUsage(account, getUsage))
}
