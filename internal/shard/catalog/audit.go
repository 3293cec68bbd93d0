package catalog

import (
	"crypto/sha256"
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
	// auditExpiryStep rounds the deadlines of records up, so that one Expire removes many.
	auditExpiryStep = 10 * time.Second
	// auditRecordOverheadBytes covers the key, the short fields and the expiry row of a record.
	auditRecordOverheadBytes = 256
)

func makeAuditPrefix(namespace string) string { return auditTable + namespace + "/" }

// applyWithAudit is applyOnce, and stores command.Audit if the command made the change that it describes.
func (c *Catalog) applyWithAudit(command *Command) Outcome {
	c.raiseNumber(auditSealKey, command.SealAudit)
	if command.Version >= model.ClusterVersion6 {
		c.raiseNumber(publishedReservationKey, command.ReserveAudit)
	} else {
		c.raiseNumber(auditReservationKey, command.ReserveAudit)
	}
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
	case command.LinkFork != nil:
		return c.GetRepository(command.LinkFork.Key.Fork)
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

// addAuditRecord derives the deadline from now alone, because the seal can be far from the time.
func (c *Catalog) addAuditRecord(record *model.AuditRecord, now int64) {
	record.Time = now
	sequence := c.GetAuditSeal() + 1
	c.raiseNumber(auditSealKey, sequence)
	key, step := appendNumber(makeAuditPrefix(record.Namespace), sequence), auditExpiryStep.Milliseconds()
	c.insertRow(key, record)
	c.updateAuditUsage(record, 1)
	c.scheduleExpiry((now/step+1)*step+auditRetention.Milliseconds(), key)
}

// updateAuditUsage adds the size of record, multiplied by sign, to the usage of record.ChargedRepo and of its namespace.
// A record from before cluster version 6 is only subtracted from the latter, which is too low until that stops at 0.
func (c *Catalog) updateAuditUsage(record *model.AuditRecord, sign int64) {
	if record == nil {
		return
	}
	size := sign * int64(auditRecordOverheadBytes+len(record.Path)+len(record.Body))
	if !record.ChargedRepo.IsZero() {
		c.addTokenUsage(auditUsageTable, model.TokenID(record.ChargedRepo), size)
	}
	if c.version >= model.ClusterVersion6 {
		c.addTokenUsage(auditUsageTable, DeriveAccountID(record.Namespace), size)
	}
}

// DeriveAccountID returns the id to which the records of subject are charged. No repository has that id.
func DeriveAccountID(subject string) (id model.TokenID) {
	digest := sha256.Sum256([]byte(subject))
	copy(id[4:], digest[:]) // The first bytes are model.SystemShard.
	return id
}

// GetAccountUsage returns the bytes of this shard's audit and idempotency records that are charged to a result of DeriveAccountID.
func (c *Catalog) GetAccountUsage(account model.TokenID) int64 {
	return c.getTokenUsage(auditUsageTable, account) + c.GetIdempotencyUsage(account)
}

// GetAuditUsage returns the bytes of this shard's audit records that are charged to the repository id.
func (c *Catalog) GetAuditUsage(id model.RepoID) int64 {
	return c.getTokenUsage(auditUsageTable, model.TokenID(id))
}

// GetAuditSeal returns a sequence number that every future record of the shard exceeds.
func (c *Catalog) GetAuditSeal() uint64 { return c.getNumber(auditSealKey) }

// GetAuditReservation returns the highest Command.ReserveAudit before cluster version 6.
func (c *Catalog) GetAuditReservation() uint64 { return c.getNumber(auditReservationKey) }

// GetPublishedAuditReservation returns the highest Command.ReserveAudit from cluster version 6. It covers only
// the seals that a reader has first published in the log of shardapi.AuditSealShard.
func (c *Catalog) GetPublishedAuditReservation() uint64 { return c.getNumber(publishedReservationKey) }

func (c *Catalog) removeAuditRecord(key string) {
	namespace, sequence, _ := strings.Cut(key[len(auditTable):], "/")
	c.updateAuditUsage(getRow[model.AuditRecord](&c.overlay, key), -1)
	c.removeRow(key)
	c.raiseNumber(expiredAuditTable+namespace, parseNumber(sequence))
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

// raiseNumber sets the numberRow under key to number, unless it is at least that.
func (c *Catalog) raiseNumber(key string, number uint64) {
	if number != 0 && number > c.getNumber(key) {
		c.putRow(key, new(numberRow(number)))
	}
}
