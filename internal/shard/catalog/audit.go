package catalog

import (
	"fmt"
	"iter"
	"strings"
	"time"

	"gitfleet/internal/model"
)

// The entry that makes a change also stores its audit record, which stays in this shard. A reader merges the
// records of all shards by their sequence numbers. Only age removes a record. See journal/design/audit-log.md.

const (
	auditRetention = 72 * time.Hour
	// The records of one namespace and one auditExpiryStep share a row of expiryTable.
	auditExpiryStep           = time.Minute
	maxAuditRemovalsPerExpiry = 64
	// A sequence number follows the time in microseconds.
	sequencesPerMillisecond = 1000
)

func makeAuditPrefix(namespace string) string { return auditTable + namespace + "/" }

// applyWithAudit is applyOnce, and stores command.Audit if the command made the change that it describes.
func (c *Catalog) applyWithAudit(command *Command) Outcome {
	if command.Audit == nil {
		return c.applyOnce(command)
	}
	revokesKeptTokens := command.Revoke != nil && c.isFirstRevocationOfKeptTokens(command.Revoke)
	isRepetition := c.isAuditedAlready(command) && !revokesKeptTokens
	outcome := c.applyOnce(command)
	if outcome.Err != nil || outcome.Repeated || isRepetition {
		return outcome
	}
	record := *command.Audit
	if repository := c.findAuditSubject(command); repository != nil {
		setAuditSubject(&record, repository)
		if command.Create != nil || command.FinishFork != nil {
			record.IssuedTokenID = model.TokenID(record.RepoID)
		}
	}
	if revokesKeptTokens {
		key := keptTokenTable + string(command.Revoke.Token[:])
		c.insertRow(key, new(numberRow))
		c.scheduleExpiry(command.Revoke.ExpiresAt, key)
	}
	c.addAuditRecord(&record, command.Time)
	return outcome
}

// isFirstRevocationOfKeptTokens reports whether revocation is the first that includes the derived tokens
// which the token's own revocation has kept.
func (c *Catalog) isFirstRevocationOfKeptTokens(revocation *Revocation) bool {
	token := string(revocation.Token[:])
	return !revocation.KeepsDerived && c.getNumber(revocationTable+token) == uint64(keptDerivedTokens) &&
		getRow[numberRow](&c.overlay, keptTokenTable+token) == nil
}

// isAuditedAlready finds the repetitions of the commands that have neither an attempt nor an idempotency key.
func (c *Catalog) isAuditedAlready(command *Command) bool {
	switch {
	case command.Revoke != nil:
		return c.IsRevoked(command.Revoke.Token)
	case command.Commit != nil && command.Commit.CollectionResult != nil:
		return c.GetCollectionResult(command.Commit.CollectionResult.Nonce).Nonce != 0
	}
	return false
}

// findAuditSubject returns the repository that command has just changed, or nil.
func (c *Catalog) findAuditSubject(command *Command) *model.Repository {
	switch {
	case command.Create != nil:
		return command.Create
	case command.FinishFork != nil:
		return c.GetRepository(command.FinishFork.Repo)
	case command.Update != nil:
		return c.GetRepository(command.Update.Repo)
	case command.Delete != nil:
		return c.GetRepository(*command.Delete)
	case command.EndRestoreWindow != nil:
		return c.GetRepository(*command.EndRestoreWindow)
	case command.Restore != nil:
		return c.FindRepository(command.Restore.Name)
	case command.Import != nil:
		return c.GetRepository(command.Import.ID.Repo)
	case command.Commit != nil:
		return c.GetRepository(command.Commit.Repo)
	}
	return nil
}

func setAuditSubject(record *model.AuditRecord, repository *model.Repository) {
	record.Namespace, record.RepoName, record.RepoID = model.GetNamespace(repository.Name), repository.Name, repository.State.ID
}

// NewExpiryRecord returns the audit record of repository, which the Expire at the log index has deleted.
func NewExpiryRecord(repository *model.Repository, index uint64) *model.AuditRecord {
	record := &model.AuditRecord{
		Method: model.ExpiryMethod, Path: "/v1/repos/" + repository.Name, RequestID: fmt.Sprintf("%s-%d", repository.State.ID, index),
	}
	setAuditSubject(record, repository)
	return record
}

func (c *Catalog) addAuditRecord(record *model.AuditRecord, now int64) {
	record.Time = now
	sequence, prefix := c.sealAuditLogs(c.GetAuditSeal()+1, now), makeAuditPrefix(record.Namespace)
	c.insertRow(appendNumber(prefix, sequence), record)
	step := uint64(auditExpiryStep.Milliseconds() * sequencesPerMillisecond)
	end := (sequence/step + 1) * step
	c.scheduleExpiry(int64(end/sequencesPerMillisecond)+auditRetention.Milliseconds(), appendNumber(prefix, end))
}

// GetAuditSeal returns a sequence number that every future record of the shard exceeds.
func (c *Catalog) GetAuditSeal() uint64 { return c.getNumber(auditSealKey) }

// sealAuditLogs raises the seal to at least sequence and to the time now, and returns it.
func (c *Catalog) sealAuditLogs(sequence uint64, now int64) uint64 {
	sequence = max(sequence, c.GetAuditSeal(), uint64(max(now, 0))*sequencesPerMillisecond)
	c.putRow(auditSealKey, new(numberRow(sequence)))
	return sequence
}

// expireAuditRecords removes some of the records that sort before endKey. It reports whether none is left.
func (c *Catalog) expireAuditRecords(endKey string) (isFinished bool) {
	namespace, end, _ := strings.Cut(endKey[len(auditTable):], "/")
	var sequences []uint64
	for sequence := range c.ListAuditRecords(namespace, 0) {
		if sequence >= parseNumber(end) || len(sequences) == maxAuditRemovalsPerExpiry {
			break
		}
		sequences = append(sequences, sequence)
	}
	for _, sequence := range sequences {
		c.removeRow(appendNumber(makeAuditPrefix(namespace), sequence))
		c.putRow(expiredAuditTable+namespace, new(numberRow(sequence)))
	}
	return len(sequences) < maxAuditRemovalsPerExpiry
}

// GetLastExpiredAuditSequence returns the sequence number of the newest record of namespace that has expired, or 0.
func (c *Catalog) GetLastExpiredAuditSequence(namespace string) uint64 {
	return c.getNumber(expiredAuditTable + namespace)
}

// ListAuditRecords yields, in order, the sequence numbers and records of namespace from firstSequence.
func (c *Catalog) ListAuditRecords(namespace string, firstSequence uint64) iter.Seq2[uint64, *model.AuditRecord] {
	return func(yield func(uint64, *model.AuditRecord) bool) {
		for suffix, record := range scanRows[model.AuditRecord](&c.overlay, makeAuditPrefix(namespace), appendNumber("", firstSequence)) {
			if !yield(parseNumber(suffix), record) {
				return
			}
		}
	}
}

// getNumber returns the numberRow under key, or 0.
func (c *Catalog) getNumber(key string) uint64 {
	if row := getRow[numberRow](&c.overlay, key); row != nil {
		return uint64(*row)
	}
	return 0
}
