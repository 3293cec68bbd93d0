package scheduler

import (
	"sync/atomic"
	"time"
)

const (
	// A repository is busy once its requests have run for more than 1/usageFactor of the time, by an
	// excess of busyLevel/usageFactor.
	usageFactor = 4
	busyLevel   = time.Second
	// maxRequestLevel keeps one slow request from delaying the next request of its Git command.
	maxRequestLevel = 800 * time.Millisecond
	// A repository is not busy after a pause of minBusyLifetime, so a few slow requests have no lasting effect.
	minBusyLifetime = 100 * time.Millisecond
	// usageCellCount keeps false positives under 1% with 1,000 busy repositories.
	usageCellCount = 1 << 14
)

// UsageMeter finds the busy repositories: those that send requests without a pause. It is a count-min
// sketch of leaky buckets, and is safe for concurrent use. A lost update only delays a detection.
type UsageMeter struct {
	epoch time.Time
	// A cell holds the time since epoch at which its bucket is empty.
	cells [2][usageCellCount]atomic.Int64
}

// NewUsageMeter returns a meter that several throttles may share.
func NewUsageMeter() *UsageMeter { return &UsageMeter{epoch: time.Now()} }

func (m *UsageMeter) getTime() time.Duration { return time.Since(m.epoch) }

func (m *UsageMeter) getCells(repository uint64) [2]*atomic.Int64 {
	return [2]*atomic.Int64{&m.cells[0][repository%usageCellCount], &m.cells[1][repository>>32%usageCellCount]}
}

// getLevel returns the time until the bucket of repository is empty, which may be negative.
func (m *UsageMeter) getLevel(repository uint64, now time.Duration) time.Duration {
	cells := m.getCells(repository)
	return time.Duration(min(cells[0].Load(), cells[1].Load())) - now
}

// RecordRequest records a request that has just ended and that passed no Throttle of this meter.
// It reports whether the repository was busy when the request began.
func (m *UsageMeter) RecordRequest(key Key, duration time.Duration) (wasBusy bool) {
	end := m.getTime()
	wasBusy = m.getLevel(key.Repository, end-duration) > busyLevel
	m.addRequest(key.Repository, end-duration, end, 0)
	return wasBusy
}

// changeLevel adds delta to the bucket of repository.
func (m *UsageMeter) changeLevel(repository uint64, now, delta time.Duration) {
	for _, cell := range m.getCells(repository) {
		cell.Store(max(cell.Load(), int64(now)) + int64(delta))
	}
}

// addRequest records a request that has run from start until end. The bucket keeps at least minLevel.
func (m *UsageMeter) addRequest(repository uint64, start, end, minLevel time.Duration) {
	for _, cell := range m.getCells(repository) {
		emptyAt := time.Duration(cell.Load())
		filled := min(max(emptyAt, start)+min(usageFactor*(end-start), end-start+maxRequestLevel), end+busyLevel+minBusyLifetime)
		cell.Store(int64(max(emptyAt, filled, end+minLevel)))
	}
}
