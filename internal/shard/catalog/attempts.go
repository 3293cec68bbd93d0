package catalog

import (
	"cmp"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const (
	maxAttemptRecords     = 16384
	maxAttemptResultBytes = 1 << 20
	// From cluster version 4, results above maxRetainedResultBytes in total are reduced to
	// reducedResultBytes. Their records remain, and so do the newest maxAttemptResultBytes.
	maxRetainedResultBytes = 2 * maxAttemptResultBytes
	reducedResultBytes     = maxRetainedResultBytes * 3 / 4
	// droppedResultSize is the ResultSize of an applied attempt whose result is no longer stored.
	droppedResultSize = 1<<32 - 1
	// maxAdmissionAge is the number of newer records beyond which an attempt is not started,
	// so that its own record is still retained when it needs to be resolved.
	maxAdmissionAge = 1024
	// A record is also dropped once it is older than attemptRetention and minAttemptRecords
	// follow it. Before cluster version 5, when one wrong clock could age it, that took minVersion4AttemptRecords.
	attemptRetention          = time.Minute
	minAttemptRecords         = 32
	minVersion4AttemptRecords = maxAdmissionAge + maxAdmissionAge/4
)

// getStoredSize returns the number of bytes that the record has in attemptLog.Results.
func (r *attemptRecord) getStoredSize() int {
	if r.ResultSize == droppedResultSize {
		return 0
	}
	return int(r.ResultSize)
}

func (l *attemptLog) addRecord(record attemptRecord, result []byte, version model.ClusterVersion) {
	record.ResultSize = uint32(len(result))
	l.Records = append(l.Records, record)
	l.Results = append(l.Results, result...)
	minCount := minAttemptRecords
	if version < model.ClusterVersion5 {
		minCount = minVersion4AttemptRecords
	}
	for len(l.Records) > maxAttemptRecords || version < model.ClusterVersion4 && len(l.Results) > maxAttemptResultBytes ||
		len(l.Records) > minCount && l.Records[0].Index < l.RetainedIndex {
		oldest := l.Records[0]
		l.Floor, l.Records, l.Results = oldest.Index, l.Records[1:], l.Results[oldest.getStoredSize():]
	}
	if len(l.Results) > maxRetainedResultBytes {
		l.dropLargestResults()
	}
}

// dropLargestResults leaves Floor unchanged, so that large results expire no other attempt.
// It replaces Records and Results, which a running checkpoint shares.
func (l *attemptLog) dropLargestResults() {
	records := slices.Clone(l.Records)
	var candidates []*attemptRecord
	for index, suffixBytes := 0, len(l.Results); suffixBytes > maxAttemptResultBytes; index++ {
		candidates = append(candidates, &records[index])
		suffixBytes -= records[index].getStoredSize()
	}
	slices.SortStableFunc(candidates, func(a, b *attemptRecord) int { return cmp.Compare(b.getStoredSize(), a.getStoredSize()) })
	retainedBytes := len(l.Results)
	for ; retainedBytes > reducedResultBytes; candidates = candidates[1:] {
		retainedBytes -= candidates[0].getStoredSize()
		candidates[0].ResultSize = droppedResultSize
	}
	results, offset := make([]byte, 0, retainedBytes), 0
	for index := range records {
		results = append(results, l.Results[offset:offset+records[index].getStoredSize()]...)
		offset += l.Records[index].getStoredSize()
	}
	l.Records, l.Results = records, results
}

// advanceTime ages the records. now is the time of the command at index.
func (l *attemptLog) advanceTime(index uint64, now int64) {
	// Time runs backwards when a leader's clock is behind its predecessor's.
	if max(now-l.PeriodTime, l.PeriodTime-now) >= attemptRetention.Milliseconds() {
		l.RetainedIndex, l.PeriodIndex, l.PeriodTime = l.PeriodIndex, index, now
	}
}

// findRecord returns the record of attempt and its result. Such a record follows attempt.BaseIndex.
func (l *attemptLog) findRecord(attempt model.Attempt) (*attemptRecord, []byte) {
	end := len(l.Results)
	for i := len(l.Records) - 1; i >= 0 && l.Records[i].Index > attempt.BaseIndex; i-- {
		record := &l.Records[i]
		start := end - record.getStoredSize()
		if record.Nonce == attempt.Nonce {
			return record, l.Results[start:end:end]
		}
		end = start
	}
	return nil, nil
}

// CheckAttempt returns an error if attempt can no longer be applied.
func (c *Catalog) CheckAttempt(attempt model.Attempt) error {
	if record, _ := c.attempts.findRecord(attempt); record != nil || attempt.BaseIndex < c.attempts.Floor {
		return c.newAttemptExpiredError()
	}
	return nil
}

// CheckAttemptStart returns an error if attempt is too old to be started, or if its base is in entries
// that a forced recovery dropped: findRecord would then miss its record. Unlike CheckAttempt, it precedes the claim of an upload.
func (c *Catalog) CheckAttemptStart(attempt model.Attempt) error {
	records := c.attempts.Records
	if attempt.BaseIndex < c.attempts.Floor || attempt.BaseIndex > c.applied ||
		len(records) > maxAdmissionAge && attempt.BaseIndex < records[len(records)-maxAdmissionAge].Index {
		return c.newAttemptExpiredError()
	}
	return nil
}

func (c *Catalog) newAttemptExpiredError() error {
	return &status.Error{Code: status.AttemptExpired, Message: "the attempt was aborted or has expired", Index: c.applied}
}

// resolveAttempt returns the result of an applied attempt as Repeated. Otherwise it ensures that
// the attempt is never applied.
func (c *Catalog) resolveAttempt(attempt model.Attempt) Outcome {
	if record, result := c.attempts.findRecord(attempt); record != nil {
		if record.ResultSize == droppedResultSize {
			return Outcome{Err: c.newAttemptExpiredError()}
		}
		return Outcome{Result: result, Repeated: !record.Aborted}
	}
	if attempt.BaseIndex < c.attempts.Floor {
		return Outcome{Err: c.newAttemptExpiredError()}
	}
	c.attempts.addRecord(attemptRecord{Nonce: attempt.Nonce, Index: c.applied, Aborted: true}, nil, c.version)
	return Outcome{}
}

// recordResult stores the result of a successful command under its attempt and idempotency key.
func (c *Catalog) recordResult(command *Command, result []byte) Outcome {
	for _, attempt := range command.Attempts {
		c.attempts.addRecord(attemptRecord{Nonce: attempt.Nonce, Index: c.applied}, result, c.version)
	}
	c.putIdempotencyRecord(command.Idempotency, result, command.Time)
	return Outcome{Result: result}
}
