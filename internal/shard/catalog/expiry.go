package catalog

import "gitfleet/internal/model"

// MaxExpiriesPerCommand bounds the rows that one Expire removes.
const MaxExpiriesPerCommand = 256

// ComputeExpiry returns the time ttlSeconds after now, or 0 if ttlSeconds is 0.
func ComputeExpiry(now, ttlSeconds int64) int64 {
	if ttlSeconds == 0 {
		return 0
	}
	return now + ttlSeconds*1000
}

func (c *Catalog) scheduleExpiry(expiresAt int64, key string) {
	if expiresAt != 0 {
		c.putRow(makeExpiryKey(expiresAt, key), new(numberRow))
		c.observer.OnExpiryChange(expiresAt)
	}
}

func (c *Catalog) cancelExpiry(expiresAt int64, key string) {
	if expiresAt != 0 {
		c.removeRow(makeExpiryKey(expiresAt, key))
	}
}

// GetNextExpiry returns the earliest time at which a row expires, or 0.
func (c *Catalog) GetNextExpiry() int64 {
	if suffix, row := findFirstRow[numberRow](&c.overlay, expiryTable, ""); row != nil {
		return int64(parseNumber(suffix))
	}
	return 0
}

// CountExpired returns the number of rows that Expire would remove at now.
func (c *Catalog) CountExpired(now int64) int { return len(c.listExpired(now)) }

func (c *Catalog) listExpired(now int64) (expired []string) {
	for suffix := range scanRows[numberRow](&c.overlay, expiryTable, "") {
		if int64(parseNumber(suffix)) > now || len(expired) == MaxExpiriesPerCommand {
			break
		}
		expired = append(expired, suffix)
	}
	return expired
}

func (c *Catalog) applyExpire(command *Command) Outcome {
	expired := c.expireRows(command)
	switch {
	case command.Version < model.ClusterVersion4:
	case command.Version >= model.ClusterVersion5:
		for _, repository := range expired {
			c.addAuditRecord(NewExpiryRecord(repository, c.applied), command.Time)
		}
		c.removeRow(lastExpiryKey)
	case len(expired) > 0:
		c.putRow(lastExpiryKey, &lastExpiryRow{Index: c.applied, Expired: expired})
	default:
		c.removeRow(lastExpiryKey)
	}
	return Outcome{Expired: expired}
}

// expireRows returns the repositories that were live.
func (c *Catalog) expireRows(command *Command) (expired []*model.Repository) {
	for _, suffix := range c.listExpired(command.Time) {
		switch key := suffix[8:]; key[:1] {
		case repositoryTable:
			repository := c.GetRepository(parseRepoID(key[1:]))
			if repository.Phase == model.Live {
				expired = append(expired, repository)
			} else if repository.Phase == model.Restorable && command.Version >= model.ClusterVersion6 && c.extendRestoreWindow(*repository) {
				continue
			}
			c.deleteWithWindow(*repository, command)
		case importTable:
			c.expireImport(key[1:])
		case auditTable:
			c.removeRow(expiryTable + suffix)
			c.removeAuditRecord(key)
		case feedTable:
			c.removeFeedRow(key, getRow[feedRow](&c.overlay, key))
		case idempotencyRecordTable:
			c.removeRow(expiryTable + suffix)
			c.removeIdempotencyRecord(key)
		case pushRecordTable:
			c.removeRow(expiryTable + suffix)
			c.removePushRecord(key)
		default:
			c.removeRow(expiryTable + suffix)
			c.removeRow(key)
		}
	}
	return expired
}
