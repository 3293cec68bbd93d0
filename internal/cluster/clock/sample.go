package clock

import (
	"context"
	"log/slog"
	"time"

	"gitfleet/internal/model"
)

const (
	// A sample asks firstPeerCount peers, and up to maxPeerCount if too few of those answer.
	firstPeerCount = 4
	maxPeerCount   = 16
	// A sample waits sampleTimeout for the first answer of a peer, and stragglerTimeout for further ones.
	sampleTimeout    = 3 * time.Second
	stragglerTimeout = 250 * time.Millisecond
)

// sample is one comparison of the local wall clock with those of peers.
type sample struct {
	clock *Clock
	// start is the local time at startTime. Offsets refer to it, so a step during the sample does not affect them.
	start     localTime
	startTime time.Time

	answers      chan answer
	pendingCount int
	// offsets begins with the local node's. lastPeer gave the last one.
	offsets  []Range
	lastPeer model.NodeID
}

type answer struct {
	peer   model.NodeID
	offset Range
	err    error
}

func (c *Clock) updateEstimate(ctx context.Context) error {
	peers, isMember := c.listPeers()
	isSoleVoter := c.isSoleVoter.Load()
	needsPeer := !isMember || len(peers) > 0 && (isSoleVoter == nil || !(*isSoleVoter)())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &sample{clock: c, start: c.readLocalTime(), startTime: time.Now(), answers: make(chan answer, maxPeerCount), offsets: []Range{{}}}
	s.readWallClocks(ctx, peers[:min(len(peers), maxPeerCount)], needsPeer)
	if len(s.offsets) == 1 && needsPeer {
		return errNoPeer
	}
	offset := EstimateOffset(s.offsets, s.readPreviousOffsets(ctx))
	previous := c.estimate.Swap(&estimate{offset: offset, wallOrigin: s.start.wallOrigin})
	if isSuspect(offset) && (previous == nil || !isSuspect(previous.offset)) {
		slog.Warn("the clock of this node differs from those of its peers", "min_lag_ms", offset.Earliest, "max_lag_ms", offset.Latest)
	}
	return nil
}

// isSuspect reports whether offset is too large to be an error of the measurement.
func isSuspect(offset Range) bool {
	return max(offset.Latest, -offset.Earliest) > maxPreciseWidth.Milliseconds()
}

// readWallClocks fills s.offsets. It returns early once a majority confirms the local clock, so a peer that is down costs no time.
func (s *sample) readWallClocks(ctx context.Context, peers []model.NodeID, needsPeer bool) {
	firstCount := min(len(peers), firstPeerCount)
	isConfirmed := func() bool { return 2*countAgreeing(s.offsets) > firstCount+1 }
	s.askPeers(ctx, peers[:firstCount])
	s.receiveAnswers(stragglerTimeout, isConfirmed)
	hasTieBreaker := func() bool { return len(s.offsets) > 2 || countAgreeing(s.offsets) == 2 }
	if !hasTieBreaker() && len(peers) > firstCount {
		s.askPeers(ctx, peers[firstCount:])
		s.receiveAnswers(stragglerTimeout, hasTieBreaker)
	}
	if len(s.offsets) == 1 && needsPeer {
		s.receiveAnswers(sampleTimeout, func() bool { return len(s.offsets) > 1 })
		s.receiveAnswers(stragglerTimeout, hasTieBreaker)
	}
}

func (s *sample) askPeers(ctx context.Context, peers []model.NodeID) {
	s.pendingCount += len(peers)
	for _, peer := range peers {
		go func() {
			offset, err := s.measureOffset(func() (Range, error) {
				wall, err := readWallClockMethod.Call(ctx, s.clock.network.Peer(peer), &empty{})
				if err != nil {
					return Range{}, err
				}
				return Range{}.Add(int64(*wall)), nil
			})
			s.answers <- answer{peer, offset, err}
		}()
	}
}

// receiveAnswers returns once isComplete reports true, every peer has answered or failed, or timeout has passed.
func (s *sample) receiveAnswers(timeout time.Duration, isComplete func() bool) {
	for expired := time.After(timeout); s.pendingCount > 0 && !isComplete(); s.pendingCount-- {
		select {
		case received := <-s.answers:
			if received.err == nil {
				s.offsets, s.lastPeer = append(s.offsets, received.offset), received.peer
			}
		case <-expired:
			return
		}
	}
}

// measureOffset returns the result of readTime minus the local wall clock, widened by the duration of the call.
func (s *sample) measureOffset(readTime func() (Range, error)) (Range, error) {
	before := s.start.wall + time.Since(s.startTime).Milliseconds()
	remote, err := readTime()
	after := s.start.wall + time.Since(s.startTime).Milliseconds()
	return Range{remote.Earliest - after - 1, remote.Latest - before + 1}, err
}

// readPreviousOffsets returns the previousOffsets of EstimateOffset, which only two disagreeing clocks need.
func (s *sample) readPreviousOffsets(ctx context.Context) []Range {
	own := s.clock.estimate.Load()
	if len(s.offsets) != 2 || countAgreeing(s.offsets) == 2 || own == nil {
		return nil
	}
	remote, err := s.measureOffset(func() (Range, error) {
		now, err := readEstimateMethod.Call(ctx, s.clock.network.Peer(s.lastPeer), &empty{})
		if err != nil || *now == (Range{}) {
			return Range{}, errNoPeer
		}
		return *now, nil
	})
	if err != nil {
		return nil
	}
	return []Range{own.offset.Add(own.wallOrigin - s.start.wallOrigin), remote}
}
