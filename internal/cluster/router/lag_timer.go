package router

import "time"

const (
	// A reader may lag behind minReadBytesPerSecond by minLagLimit.
	minReadBytesPerSecond = 4 << 20
	minLagLimit           = 10 * time.Second
	// lagLimitPerSkipDuration bounds the share of a download's time in which its prefix is computed again.
	lagLimitPerSkipDuration = 4
)

// lagTimer closes a response whose reader is slow. Only the time between two reads counts.
type lagTimer struct {
	closeResponse func()
	lag, limit    time.Duration
	// timer is nil during a read. Otherwise it was started at readEnd.
	timer   *time.Timer
	readEnd time.Time
}

// newLagTimer returns the timer of a response in which skipping the bytes that had been read took skipDuration.
func newLagTimer(skipDuration time.Duration, closeResponse func()) *lagTimer {
	return &lagTimer{closeResponse: closeResponse, limit: max(minLagLimit, lagLimitPerSkipDuration*skipDuration)}
}

// beginRead stops the timer, and reports whether it has fired since the last read.
func (t *lagTimer) beginRead() (hasFired bool) {
	if t.timer != nil {
		hasFired = !t.timer.Stop()
		t.timer, t.lag = nil, t.lag+time.Since(t.readEnd)
	}
	return hasFired
}

// endRead starts the timer after a read of byteCount bytes.
func (t *lagTimer) endRead(byteCount int) {
	t.lag = max(0, t.lag-time.Duration(byteCount)*time.Second/minReadBytesPerSecond)
	t.timer, t.readEnd = time.AfterFunc(t.limit-t.lag, t.closeResponse), time.Now()
}
