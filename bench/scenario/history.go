package scenario

import (
	"errors"
	"sync"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/verify"
	"gitfleet/internal/git/object"
)

// refHistory records the fast-forward pushes to a ref that is read or written concurrently,
// and checks that they form one chain that no reader sees shrink. It is safe for concurrent use.
type refHistory struct {
	mutex     sync.Mutex
	proposals map[object.ID]*proposal
	// chain holds the values that the ref is known to have had, oldest first.
	chain []object.ID
}

// proposal is a commit that was pushed, with any outcome.
type proposal struct {
	parent object.ID
	// height is the commit's index in the chain, if it wins.
	height int
	// liveAttempts counts its pushes that were neither rejected nor refused.
	liveAttempts int
}

func newRefHistory(initial object.ID) *refHistory {
	return &refHistory{proposals: map[object.ID]*proposal{initial: {liveAttempts: 1}}, chain: []object.ID{initial}}
}

// getHeight returns the height below which a read that starts now is stale.
func (h *refHistory) getHeight() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.chain) - 1
}

// checkRead checks the value that a read returned; minHeight is getHeight from before the read.
// maxHeight excludes updates that began after a snapshot was taken.
func (h *refHistory) checkRead(value object.ID, minHeight, maxHeight int) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.extendChain(value); err != nil {
		return err
	}
	if height := h.proposals[value].height; height < minHeight || height > maxHeight {
		return verify.Errorf("read %s, which is update %d; expected an update from %d to %d", value, height, minHeight, maxHeight)
	}
	return nil
}

// beginPush is called before a push from parent, a value that was read or acknowledged, to tip.
func (h *refHistory) beginPush(parent, tip object.ID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.proposals[tip] == nil {
		h.proposals[tip] = &proposal{parent: parent, height: h.proposals[parent].height + 1}
	}
	h.proposals[tip].liveAttempts++
}

// endPush records the result of the push of tip. It returns an error if that result is wrong.
func (h *refHistory) endPush(tip object.ID, result error) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if result == nil {
		return h.extendChain(tip)
	}
	if errors.Is(result, gitclient.ErrOutcomeUnknown) {
		return nil
	}
	pushed := h.proposals[tip]
	pushed.liveAttempts--
	if pushed.liveAttempts == 0 && pushed.height < len(h.chain) && h.chain[pushed.height] == tip {
		return verify.Errorf("%s was read, but its push was not applied: %s", tip, result.Error())
	}
	return nil
}

// extendChain records that the ref has had value, and so each of its ancestors.
func (h *refHistory) extendChain(value object.ID) error {
	pushed := h.proposals[value]
	if pushed == nil || pushed.liveAttempts == 0 {
		return verify.Errorf("the ref had the value %q, which was rejected or never pushed", value)
	}
	if pushed.height >= len(h.chain) {
		if err := h.extendChain(pushed.parent); err != nil {
			return err
		}
		h.chain = append(h.chain, value)
	}
	if winner := h.chain[pushed.height]; winner != value {
		return verify.Errorf("%s and %s both won on the old value %s", winner, value, pushed.parent)
	}
	return nil
}
