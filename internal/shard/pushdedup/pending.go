package pushdedup

import (
	"slices"
	"sync"

	"gitfleet/internal/model"
)

const maxPendingStamps = 64

// PendingStamps holds the newest stamps of one token's redirects that no push has followed. It serves the pushes
// with Push.IgnoresRedirect, and its loss only makes their outcome unknown. It is safe for concurrent use.
type PendingStamps struct {
	mutex  sync.Mutex
	stamps []model.PushStamp
}

// AddStamp records a redirect.
func (p *PendingStamps) AddStamp(stamp model.PushStamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stamps = append(p.stamps[max(0, len(p.stamps)+1-maxPendingStamps):], stamp)
}

// TakeStamp removes the stamp that push follows, or the newest if that is unknown. It returns Push.PendingStamp.
func (p *PendingStamps) TakeStamp(push *Push) (pending model.PushStamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := max(slices.Index(p.stamps, push.Stamp), slices.Index(p.stamps, push.ConnectionStamp))
	if push.IgnoresRedirect && push.ConnectionStamp.IsZero() {
		index = len(p.stamps) - 1
	}
	if index < 0 {
		return pending
	}
	if push.IgnoresRedirect {
		pending = p.stamps[index]
	}
	p.stamps = slices.Delete(p.stamps, index, index+1)
	return pending
}

// RecordResult must follow the decision of each push. After a rejection, no stamp that its delayed original could take remains.
func (p *PendingStamps) RecordResult(push *Push, result *model.PushResult) {
	if push.IgnoresRedirect && push.MayBeResent && len(ListRejected(push.Updates, result)) > 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.stamps = nil
	}
}
