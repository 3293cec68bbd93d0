package pushdedup

import (
	"slices"
	"sync"

	"gitfleet/internal/model"
)

const (
	// maxPendingStamps bounds the concurrent commands of one token that can borrow a stamp.
	maxPendingStamps = 1024
	// These estimate the memory of a PendingStamps and of each of its stamps.
	pendingBytes, pendingStampBytes = 256, 40
)

// PendingStamps holds the newest stamps of one token's redirects that no push has followed. It serves the pushes
// with Push.IgnoresRedirect, and its loss only makes their outcome unknown. It is safe for concurrent use.
type PendingStamps struct {
	mutex  sync.Mutex
	stamps []pendingStamp
}

type pendingStamp struct {
	model.PushStamp
	precedesRejection bool
}

// EstimateBytes returns the memory that p holds.
func (p *PendingStamps) EstimateBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return pendingBytes + pendingStampBytes*int64(cap(p.stamps))
}

// AddStamp records a redirect.
func (p *PendingStamps) AddStamp(stamp model.PushStamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stamps = append(p.stamps[max(0, len(p.stamps)+1-maxPendingStamps):], pendingStamp{PushStamp: stamp})
}

// TakeStamp removes the stamp that push follows, or the newest with its tag if that is unknown.
// It sets push.PendingStamp and push.FollowsRejections.
func (p *PendingStamps) TakeStamp(push *Push) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := p.findStamp(push); index >= 0 {
		p.stamps = slices.Delete(p.stamps, index, index+1)
	}
}

// PeekStamp is TakeStamp without the removal. Its result serves only State.PrepareSearch.
func (p *PendingStamps) PeekStamp(push *Push) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.findStamp(push)
}

// findStamp sets the fields of push, and returns the index of its stamp, or -1.
func (p *PendingStamps) findStamp(push *Push) int {
	isUnknown := push.IgnoresRedirect && push.ConnectionStamp.IsZero()
	for index, pending := range slices.Backward(p.stamps) {
		if stamp := pending.PushStamp; stamp == push.Stamp || stamp == push.ConnectionStamp || isUnknown && stamp.MatchesTag(push.Tag) {
			if push.IgnoresRedirect {
				push.PendingStamp, push.FollowsRejections = stamp, !pending.precedesRejection
			}
			return index
		}
	}
	return -1
}

// RecordResult must follow the decision of each push. After a rejection, no stamp remains that would admit its delayed original.
func (p *PendingStamps) RecordResult(push *Push, result *model.PushResult) {
	if push.IgnoresRedirect && push.MayBeResent && len(ListRejected(push.Updates, result)) > 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for index := range p.stamps {
			p.stamps[index].precedesRejection = true
		}
	}
}
