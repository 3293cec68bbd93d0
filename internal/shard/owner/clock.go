package owner

import (
	"context"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

const (
	clockSampleLifetime = 30 * time.Second
	clockSampleTimeout  = 250 * time.Millisecond
	maxClockStep        = 20 * time.Millisecond
)

// timeRange bounds the current time in Unix milliseconds, provided that a majority of the
// shard's voters have a correct clock. Expiry times count from latest and are compared with
// earliest, so one node's clock jump cannot delete a repository early.
type timeRange struct{ earliest, latest int64 }

// quorumClock extrapolates a sampled timeRange with the monotonic clock.
type quorumClock struct {
	mutex  sync.Mutex
	sample timeRange
	term   uint64
	// sampledAtWall is sampledAt without its monotonic reading.
	sampledAt, sampledAtWall time.Time
}

func readWallClock(context.Context, *actorapi.Empty) (*unixMilliseconds, error) {
	return new(unixMilliseconds(time.Now().UnixMilli())), nil
}

// readClock returns the current time. earliest is 0 if no majority of the voters answers.
func (l leader) readClock() timeRange {
	return l.shard.clock.readTime(l.term, func() (timeRange, bool) { return l.sampleClocks(l.ctx) })
}

// readExpiryBase returns the time from which ttlSeconds count. A TTL needs a majority's clocks.
func (l leader) readExpiryBase(ttlSeconds int64) (int64, error) {
	now := l.readClock()
	if now.earliest == 0 && ttlSeconds > 0 {
		return 0, status.Errorf(status.Unavailable, "too few replicas of shard %d reported their time", l.shard.id)
	}
	return now.latest, nil
}

// readTime waits for sampleClocks only in a new term and after a step of the wall clock. Either
// may follow a suspension of the machine, during which the monotonic clock stands still.
func (c *quorumClock) readTime(term uint64, sampleClocks func() (timeRange, bool)) timeRange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if local := time.Now(); c.term != term || (local.Sub(c.sampledAtWall)-local.Sub(c.sampledAt)).Abs() > maxClockStep {
		sample, ok := sampleClocks()
		if !ok {
			return timeRange{latest: local.UnixMilli()}
		}
		c.term = term
		c.setSample(sample, local)
	}
	local := time.Now()
	elapsed := local.Sub(c.sampledAt)
	now := timeRange{earliest: c.sample.earliest + elapsed.Milliseconds(), latest: c.sample.latest + elapsed.Milliseconds()}
	if elapsed > clockSampleLifetime {
		c.setSample(now, local)
		go func() {
			if sample, ok := sampleClocks(); ok {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.setSample(sample, local)
			}
		}()
	}
	return now
}

// setSample stores a sample that was taken at some moment after start.
func (c *quorumClock) setSample(sample timeRange, start time.Time) {
	now := time.Now()
	sample.latest += now.Sub(start).Milliseconds()
	c.sample, c.sampledAt, c.sampledAtWall = sample, now, now.Round(0)
}

// sampleClocks reads the voters' clocks. It fails unless a majority answers.
func (l leader) sampleClocks(ctx context.Context) (timeRange, bool) {
	ctx, cancel := context.WithTimeout(ctx, clockSampleTimeout)
	defer cancel()
	voters := l.group.GetStatus().Voters
	times := clockMethod.CallEach(ctx, l.service.config.Network, voters, &actorapi.Empty{})
	quorum := len(voters)/2 + 1
	if len(times) < quorum {
		return timeRange{}, false
	}
	slices.Sort(times)
	return timeRange{earliest: int64(times[len(times)-quorum]), latest: int64(times[quorum-1])}, true
}
