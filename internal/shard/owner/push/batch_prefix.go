package push

import (
	"slices"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
)

// batchPrefix describes the writes that precede one in its batch. The check for a copy sees only committed
// state, so a write whose check depends on one of them waits for the next batch.
type batchPrefix struct {
	// newValues has the values that refs may get, replacedRefs those that may be rewound, and landedBranches
	// those whose new value is unknown.
	newValues                    map[model.Ref]bool
	replacedRefs, landedBranches map[string]bool
	pushes                       map[tokenPush]bool
	idempotencyKeys              map[[16]byte]bool
}

type tokenPush struct {
	token      model.TokenID
	updatesKey uint64
}

// defaultBranchName is the branch of a REST landing on the default branch, which can be any.
const defaultBranchName = protocol.BranchPrefix

func newBatchPrefix() *batchPrefix {
	return &batchPrefix{
		newValues: map[model.Ref]bool{}, replacedRefs: map[string]bool{}, landedBranches: map[string]bool{},
		pushes: map[tokenPush]bool{}, idempotencyKeys: map[[16]byte]bool{},
	}
}

func (w *QueuedWrite) getTokenPush() tokenPush {
	push := DescribePush(&w.Call.Request)
	return tokenPush{w.Call.Request.Target.TokenID, push.ComputeUpdatesKey()}
}

func (p *batchPrefix) addWrite(write *QueuedWrite) {
	for _, update := range write.Mutation.Updates {
		if protocol.IsLanding(update) {
			p.landedBranches[protocol.ResolveLandingBranch(update, "")] = true
			continue
		}
		p.newValues[model.Ref{Name: update.Name, ID: update.New}] = true
		p.replacedRefs[update.Name] = p.replacedRefs[update.Name] || !update.Old.IsZero()
	}
	if write.Call == nil {
		return
	}
	p.pushes[write.getTokenPush()] = true
	if idempotency := write.Call.Request.Idempotency; idempotency != nil {
		p.idempotencyKeys[idempotency.Key] = true
	}
}

// mayMakeCopy reports whether the prefix may have the original of write, or may undo that.
func (p *batchPrefix) mayMakeCopy(write *QueuedWrite) bool {
	if write.Call == nil {
		return false
	}
	request := &write.Call.Request
	if request.Idempotency != nil {
		return p.idempotencyKeys[request.Idempotency.Key]
	}
	return isGitPush(request) && (p.pushes[write.getTokenPush()] || slices.ContainsFunc(request.Updates, func(update model.RefUpdate) bool {
		if protocol.IsLanding(update) {
			return p.replacedRefs[protocol.ResolveLandingBranch(update, "")]
		}
		return p.newValues[model.Ref{Name: update.Name, ID: update.Old}] || p.landedBranches[update.Name] || p.landedBranches[defaultBranchName]
	}))
}
