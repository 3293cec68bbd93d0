package owner

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/push"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

func newLandingOptions(strategy model.Strategy) *model.LandingOptions {
	return &model.LandingOptions{Strategy: strategy, RequiresBranch: true, Signature: "Test <test@example.com> 1700000000 +0000", Message: "Land\n"}
}

// pushGenerator returns pushes that depend on each other. It assumes that each is accepted, so
// in a batch those that follow a rejection have stale old ids and missing parents.
type pushGenerator struct {
	*rand.Rand
	tips     map[string]object.ID
	commits  []object.ID
	requests []shardapi.PushRequest
}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// addCommit uses few file names, so that some merges conflict.
func (g *pushGenerator) addCommit(builder *gittest.PackBuilder, parent object.ID) object.ID {
	blob := builder.AddObject(object.TypeBlob, fmt.Append(nil, g.Uint64()))
	tree := builder.AddObject(object.TypeTree, append(fmt.Appendf(nil, "100644 file%d\x00", g.IntN(3)), blob.Bytes()...))
	commit := builder.AddCommitOfTree(tree, parent)
	g.commits = append(g.commits, commit)
	return commit
}

func (g *pushGenerator) generateUpdates() (request shardapi.PushRequest) {
	var builder gittest.PackBuilder
	names := []string{"refs/heads/main", "refs/heads/topic", chooseElement(g.Rand, "refs/heads/topic/nested", "refs/heads/other")}
	for _, index := range g.Perm(len(names))[:1+g.IntN(2)] {
		update := model.RefUpdate{Name: names[index], Old: g.tips[names[index]], New: chooseElement(g.Rand, g.commits...)}
		switch kind := g.IntN(6); {
		case kind == 0 && !update.Old.IsZero():
			update.New = object.ID{}
		case kind > 1:
			update.New = g.addCommit(&builder, cmp.Or(update.Old, update.New))
		}
		request.Updates = append(request.Updates, update)
	}
	request.Pack, request.Atomic = builder.Encode(), g.IntN(2) == 0
	return request
}

func (g *pushGenerator) generateLanding() shardapi.PushRequest {
	var builder gittest.PackBuilder
	update := model.RefUpdate{Name: protocol.LandingPrefix + "main", New: g.addCommit(&builder, chooseElement(g.Rand, g.commits...))}
	// The commits of model.StrategyRebase depend on the clock.
	options := newLandingOptions(chooseElement(g.Rand, model.StrategyFastForward, model.StrategyMerge, model.StrategySquash))
	options.ExpectedTip = chooseElement(g.Rand, object.ID{}, g.tips["refs/heads/main"])
	return shardapi.PushRequest{Updates: []model.RefUpdate{update}, Pack: builder.Encode(), Landing: options}
}

// generatePushes returns a new push, which its reversal, its copy or the copy of an earlier push may follow.
func (g *pushGenerator) generatePushes() []shardapi.PushRequest {
	request := chooseElement(g.Rand, g.generateUpdates, g.generateUpdates, g.generateLanding)()
	// Of such a push, protocol.PossibleCopyReason implies that no update was applied.
	if request.Atomic || len(request.Updates) == 1 {
		request.FollowsAdvertisement = request.Landing == nil && g.IntN(2) == 0
		if !request.FollowsAdvertisement {
			request.Idempotency = &model.Idempotency{Key: [16]byte{byte(len(g.requests))}}
		}
	}
	g.requests = append(g.requests, request)
	if request.Landing == nil && g.IntN(4) == 0 {
		var reversal shardapi.PushRequest
		for _, update := range request.Updates {
			reversal.Updates = append(reversal.Updates, model.RefUpdate{Name: update.Name, Old: update.New, New: update.Old})
		}
		return []shardapi.PushRequest{request, reversal, request}
	}
	for _, update := range request.Updates {
		g.tips[update.Name] = update.New
	}
	if g.IntN(6) == 0 {
		return []shardapi.PushRequest{request, chooseElement(g.Rand, g.requests...)}
	}
	return []shardapi.PushRequest{request}
}

// newPushCalls addresses requests to target, and uploads the pack of the one at uploadIndex, if any.
func (n *testNode) newPushCalls(target shardapi.Target, requests []shardapi.PushRequest, uploadIndex int) (calls []*shardapi.PushCall) {
	for index, request := range requests {
		request.Target = shardapi.Target{Name: target.Name, TokenLabel: fmt.Sprint("pusher", index)}
		if request.Idempotency != nil {
			request.Idempotency = new(*request.Idempotency)
			copy(request.Idempotency.Key[1:], target.Name) // The repositories of a shard share its keys.
		}
		call := &shardapi.PushCall{Attempt: newAttempt(), Request: request}
		call.Attempt.BaseIndex = requireCall(n, shardapi.GetBaseIndex, &shardapi.ResolveCall{Shard: 2}).Index
		if index == uploadIndex && request.Pack != nil {
			call.Upload = requireCall(n, shardapi.Upload, n.spoolPack(call)).Upload
		}
		calls = append(calls, call)
	}
	return calls
}

// pushOutcome has the code of a failed call, or its result.
type pushOutcome struct {
	code   status.Code
	result model.PushResult
}

func (n *testNode) callPush(call *shardapi.PushCall) (outcome pushOutcome) {
	response, err := callNode(n, shardapi.Push, call)
	if err == nil && len(response.Result) > 0 {
		_, err = outcome.result.UnmarshalMsg(response.Result)
	}
	outcome.code = status.GetCode(err)
	return outcome
}

// callPushesInBatch occupies the write queue of repository id until all calls wait in it, in their order.
func (n *testNode) callPushesInBatch(id model.RepoID, calls []*shardapi.PushCall) []pushOutcome {
	s := n.waitForLeader(id.Shard()).asPush().State
	outcomes, blocker := make([]pushOutcome, len(calls)), new(push.QueuedWrite)
	var pushes sync.WaitGroup
	_, err := s.Writes.Submit(id, blocker, func(_ model.RepoID, batch []*push.QueuedWrite) {
		if batch[0] != blocker {
			s.RunBatch(id, batch)
			return
		}
		for index, call := range calls {
			pushes.Go(func() { outcomes[index] = n.callPush(call) })
			waitUntil(n.t, func() bool {
				s.Writes.Mutex.Lock()
				defer s.Writes.Mutex.Unlock()
				return len(s.Writes.Waiting[id]) > index
			})
		}
	})
	require.NoError(n.t, err)
	pushes.Wait()
	return outcomes
}

// readFullState returns the refs, the ref events, the size and the tree of each of commits that is readable.
func (c *routedCluster) readFullState(target shardapi.Target, commits []object.ID) []any {
	state := []any{c.listRefs(target), c.listEvents(target), c.findRepository(target).SizeBytes}
	for _, commit := range commits {
		state = append(state, c.readContent(target, "/tree?ref="+commit.String()))
	}
	return state
}

// checkBatchEquivalence sends the pushes of seed to two equal repositories, and returns their outcomes.
func (c *routedCluster) checkBatchEquivalence(seed uint64) (outcomes []pushOutcome) {
	const batchCount, minBatchSize = 3, 4 // A compaction, which would change the sizes, needs more packs.
	n, g := c.nodes[1], &pushGenerator{Rand: rand.New(rand.NewPCG(seed, 0))}
	parent, base := c.createWithCommit()
	hidden := c.requirePush(newCommitPush(parent, base, "hidden"))
	g.commits = []object.ID{base, base, base, hidden}
	template := chooseElement(g.Rand, shardapi.CreateRequest{}, shardapi.CreateRequest{Parent: &parent, Commit: base.String()})
	template.DenyForcePush, template.MaxBytes = g.IntN(4) == 0, chooseElement[int64](g.Rand, 0, 0, 1000)
	batched, sequential := c.newTarget(2), c.newTarget(2)
	for _, template.Target = range []shardapi.Target{batched, sequential} {
		c.createRepository(template)
		if template.Parent == nil {
			c.requirePush(newCommitPush(template.Target, object.ID{}, "base"))
		}
	}
	for range batchCount {
		g.tips = map[string]object.ID{}
		for _, ref := range c.listRefs(sequential) {
			g.tips[ref.Name] = ref.ID
			g.commits = append(g.commits, ref.ID)
		}
		var batch []shardapi.PushRequest
		for len(batch) < minBatchSize {
			batch = append(batch, g.generatePushes()...)
		}
		uploadIndex := g.IntN(4 * minBatchSize)
		actual := n.callPushesInBatch(n.getState(batched).ID, n.newPushCalls(batched, batch, uploadIndex))
		for index, call := range n.newPushCalls(sequential, batch, uploadIndex) {
			// A batch detects copies before it knows which pushes are accepted, so it may suspect more.
			mayBeCopy := call.Request.FollowsAdvertisement || call.Request.Idempotency != nil
			if !mayBeCopy || !slices.Contains(actual[index].result.Rejections, protocol.PossibleCopyReason) {
				require.Equal(c.t, n.callPush(call), actual[index], "seed %d, push %d: %v", seed, len(outcomes)+index, call.Request.Updates)
			}
		}
		outcomes = append(outcomes, actual...)
	}
	require.Equal(c.t, c.readFullState(sequential, g.commits), c.readFullState(batched, g.commits), "seed %d", seed)
	return outcomes
}

func classifyOutcome(outcome pushOutcome) string {
	switch reason := cmp.Or(outcome.result.Rejections...); {
	case outcome.code != "":
		return string(outcome.code)
	case outcome.result.UnpackError != "":
		return "invalid pack"
	case reason == protocol.PossibleCopyReason:
		return "copy"
	case slices.Contains(outcome.result.Rejections, ""):
		return "partly accepted"
	case reason != "":
		return "rejected"
	case outcome.result.Landings != nil:
		return "landed"
	default:
		return "accepted"
	}
}

func TestPush_batchEqualsSequentialPushes(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const seedCount = 32
	c := startRoutedCluster(t)
	counts := map[string]int{}
	for seed := range uint64(seedCount) {
		for _, outcome := range c.checkBatchEquivalence(seed) {
			counts[classifyOutcome(outcome)]++
		}
	}
	t.Log(counts)
	for _, class := range []string{"accepted", "partly accepted", "landed", "rejected", "invalid pack", "copy", string(status.LimitExceeded)} {
		require.Positive(t, counts[class], "no push had the outcome %q", class)
	}
}
