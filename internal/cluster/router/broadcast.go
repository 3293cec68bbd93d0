package router

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// directCallConcurrency bounds the calls that one request sends to single shards.
const directCallConcurrency = 64

// localCallConcurrency bounds the calls that one request makes to the single shards of one node.
const localCallConcurrency = 256

const (
	maxRetryRoundCount = 4
	// maxRetryCallCount bounds the calls to failed shards of all requests of a gateway. It is far below the limit of a connection.
	maxRetryCallCount = 2048
)

// minBatchSize is the smallest part of a failed batch that is repeated as a batch.
const minBatchSize = 8

// broadcast is a request for many shards that is safe to repeat. It travels down a tree of replica
// peers, with one message for each node, and the responses are merged on the way up. So it opens no
// connection, and no node handles more messages than it has peers. See journal/design/broadcasts.md.
//
// *Request and *Response must have msgp's MarshalMsg and UnmarshalMsg methods.
type broadcast[Request, Response any] struct {
	method transport.Method[broadcastCall, broadcastResponse]
	// callShard must not modify request.
	callShard func(ctx context.Context, leader transport.Endpoint, shard model.ShardID, request *Request) (*Response, error)
	// callBatch, if not nil, is a cheaper way to call several shards of one leader. After a retryable failure they are called separately.
	callBatch func(ctx context.Context, leader transport.Endpoint, shards []model.ShardID, request *Request) (*Response, error)
	// listPendingShards, if not nil, returns those of shards that need callShard. It changes nothing.
	listPendingShards func(ctx context.Context, leader transport.Endpoint, shards []model.ShardID, request *Request) ([]model.ShardID, error)
	mergeResponses    func(request *Request, responses []Response) Response
}

func newBroadcastMethod(id uint8) transport.Method[broadcastCall, broadcastResponse] {
	return transport.NewMethod[broadcastCall, broadcastResponse](id).WithTimeout(transport.ShortTimeout)
}

// HandleBroadcasts makes a node take part in the broadcasts of others.
func HandleBroadcasts(network *transport.Network) {
	listBroadcast.handleCalls(network)
	revokeBroadcast.handleCalls(network)
	auditBroadcast.handleCalls(network)
	usageBroadcast.handleCalls(network)
	deletionBroadcast.handleCalls(network)
	trafficBroadcast.handleCalls(network)
}

func (b *broadcast[Request, Response]) handleCalls(network *transport.Network) {
	b.method.Handle(network.Mux(), func(ctx context.Context, call *broadcastCall) (*broadcastResponse, error) {
		run := &broadcastRun[Request, Response]{broadcast: b, network: network, request: new(Request), encodedRequest: call.Request}
		if _, err := any(run.request).(msgp.Unmarshaler).UnmarshalMsg(call.Request); err != nil {
			return nil, err
		}
		run.callTree(ctx, call.Tree)
		encoded, err := any(new(run.getResponse())).(msgp.Marshaler).MarshalMsg(nil)
		return &broadcastResponse{Response: encoded, FailedShards: run.failedShards, FinalError: run.finalError.Load(), IsUnapplied: !run.mayBeApplied.Load()}, err
	})
}

// callOnce sends request to the keys of shardsByLeader, and repeats nothing.
func (b *broadcast[Request, Response]) callOnce(ctx context.Context, r *Router, shardsByLeader map[model.NodeID][]model.ShardID, request *Request) (*broadcastRun[Request, Response], error) {
	if len(shardsByLeader) == 0 {
		return nil, errNoPlacementMap
	}
	encoded, err := any(request).(msgp.Marshaler).MarshalMsg(nil)
	if err != nil {
		return nil, err
	}
	run := &broadcastRun[Request, Response]{broadcast: b, network: r.network, request: request, encodedRequest: encoded}
	run.callTree(ctx, buildTree(r.directory, r.network.Self(), shardsByLeader))
	return run, nil
}

// callShards returns the merged response of all shards, and hides failovers.
func (b *broadcast[Request, Response]) callShards(ctx context.Context, r *Router, shards []model.ShardID, request *Request) (response Response, err error) {
	run, err := b.callOnce(ctx, r, r.groupByLeader(shards), request)
	if err != nil {
		return response, err
	}
	err = run.retryFailedShards(ctx, func(ctx context.Context, shard model.ShardID) error { return run.retryShard(ctx, r, shard) })
	return run.getResponse(), err
}

func (r *Router) groupByLeader(shards []model.ShardID) map[model.NodeID][]model.ShardID {
	shardsByLeader := map[model.NodeID][]model.ShardID{}
	for _, shard := range shards {
		leader := r.getPresumedLeader(shard, r.getRoute(shard))
		shardsByLeader[leader] = append(shardsByLeader[leader], shard)
	}
	return shardsByLeader
}

// broadcastRun collects the responses to one request on one node.
type broadcastRun[Request, Response any] struct {
	*broadcast[Request, Response]
	network        *transport.Network
	request        *Request
	encodedRequest []byte
	calls          sync.WaitGroup
	// finalError ends the run: no further shard is called.
	finalError atomic.Pointer[status.Error]
	// mayBeApplied is set once a call has not been refused.
	mayBeApplied atomic.Bool

	mutex        sync.Mutex
	responses    []Response
	failedShards []model.ShardID
}

// callTree returns when every shard of tree, whose root is this node, has answered or failed.
func (run *broadcastRun[Request, Response]) callTree(ctx context.Context, tree *subtree) {
	defer run.calls.Wait()
	run.startChildCalls(ctx, tree)
	run.callLocalShards(ctx, tree.Shards)
}

// callLocalShards calls shards of this node, with as few calls as the broadcast allows.
func (run *broadcastRun[Request, Response]) callLocalShards(ctx context.Context, shards []model.ShardID) {
	if run.callBatch != nil {
		shards = run.callLocalBatch(ctx, shards)
	}
	if run.listPendingShards != nil {
		pending, err := run.listPendingShards(ctx, run.network.Mux(), shards, run.request)
		if err == nil {
			shards = pending
		} else if isRequestError(err) {
			run.finalError.CompareAndSwap(nil, status.Convert(err))
		}
	}
	var group errgroup.Group
	group.SetLimit(localCallConcurrency)
	for index, shard := range shards {
		if run.finalError.Load() != nil || ctx.Err() != nil {
			run.recordResult(nil, shards[index:]...)
			break
		}
		group.Go(func() error {
			err := run.callSingleShard(ctx, run.network.Mux(), shard)
			if isRequestError(err) {
				run.finalError.CompareAndSwap(nil, status.Convert(err))
			}
			if err != nil {
				run.recordResult(nil, shard)
			}
			return nil
		})
	}
	_ = group.Wait() // Errors are recorded in run.
}

// callLocalBatch returns the shards that have not answered. It halves a batch that names a shard of another leader.
// Among thousands of shards, some is moving at most times.
func (run *broadcastRun[Request, Response]) callLocalBatch(ctx context.Context, shards []model.ShardID) (failedShards []model.ShardID) {
	if run.finalError.Load() != nil {
		return shards
	}
	response, err := run.callBatch(ctx, run.network.Mux(), shards, run.request)
	run.recordOutcome(err)
	switch half := len(shards) / 2; {
	case err == nil:
		run.recordResult(response)
		return nil
	case getRetryableFailure(err) == nil:
		run.finalError.CompareAndSwap(nil, status.Convert(err))
	case half >= minBatchSize && status.GetCode(err) == status.NotLeader:
		var firstHalf sync.WaitGroup
		firstHalf.Go(func() { failedShards = run.callLocalBatch(ctx, shards[:half]) })
		secondHalf := run.callLocalBatch(ctx, shards[half:])
		firstHalf.Wait()
		return slices.Concat(failedShards, secondHalf)
	}
	return shards
}

// isRequestError reports whether err is caused by the request, so that the other shards need not be asked.
// The overload or the fault of one shard must not keep a revocation from the others.
func isRequestError(err error) bool {
	code := status.GetCode(err)
	return code == status.Unauthenticated || code == status.Forbidden || code == status.Invalid
}

func (run *broadcastRun[Request, Response]) callSingleShard(ctx context.Context, leader transport.Endpoint, shard model.ShardID) error {
	response, err := run.callShard(ctx, leader, shard, run.request)
	run.recordOutcome(err)
	run.recordResult(response)
	return err
}

// recordOutcome takes the result of a call that runs the request.
func (run *broadcastRun[Request, Response]) recordOutcome(err error) {
	if !status.IsRefusal(err) {
		run.mayBeApplied.Store(true)
	}
}

// startChildCalls calls each child of parent. If that call fails, it calls the children of that child directly.
func (run *broadcastRun[Request, Response]) startChildCalls(ctx context.Context, parent *subtree) {
	for _, child := range parent.Children {
		run.calls.Go(func() {
			if err := run.callChild(ctx, child); err != nil {
				run.recordOutcome(err)
				run.recordResult(nil, child.Shards...)
				run.startChildCalls(ctx, child)
			}
		})
	}
}

func (run *broadcastRun[Request, Response]) callChild(ctx context.Context, child *subtree) error {
	result, err := run.method.Call(ctx, run.network.Peer(child.Node), &broadcastCall{Request: run.encodedRequest, Tree: child})
	if err != nil {
		return err
	}
	response := new(Response)
	if _, err := any(response).(msgp.Unmarshaler).UnmarshalMsg(result.Response); err != nil {
		return err
	}
	if !result.IsUnapplied {
		run.mayBeApplied.Store(true)
	}
	run.finalError.CompareAndSwap(nil, result.FinalError)
	run.recordResult(response, result.FailedShards...)
	return nil
}

// retryFailedShards follows callTree. It returns the final error, or else the first error of retry.
// It bounds the retries in a row, each of which can wait for a timeout, to maxRetryRoundCount.
func (run *broadcastRun[Request, Response]) retryFailedShards(ctx context.Context, retry func(context.Context, model.ShardID) error) error {
	if err := run.finalError.Load(); err != nil {
		return err
	}
	return callConcurrently(ctx, run.failedShards, max(directCallConcurrency, (len(run.failedShards)+maxRetryRoundCount-1)/maxRetryRoundCount), retry)
}

// retryShard finds the leader of a failed shard and calls it directly. That corrects the route, or yields the error.
func (run *broadcastRun[Request, Response]) retryShard(ctx context.Context, r *Router, shard model.ShardID) error {
	return r.tryLeader(ctx, func(int) model.ShardID { return shard }, func(_ model.ShardID, node model.NodeID) error {
		if err := r.retryCalls.Acquire(ctx, 1); err != nil {
			return status.Errorf(status.Unavailable, "wait for one of %d calls to single shards: %v", maxRetryCallCount, err)
		}
		defer r.retryCalls.Release(1)
		return run.callSingleShard(ctx, r.network.Peer(node), shard)
	})
}

// recordResult accepts a nil response.
func (run *broadcastRun[Request, Response]) recordResult(response *Response, failedShards ...model.ShardID) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if response != nil {
		run.responses = append(run.responses, *response)
	}
	run.failedShards = append(run.failedShards, failedShards...)
}

func (run *broadcastRun[Request, Response]) getResponse() Response {
	return run.mergeResponses(run.request, run.responses)
}

// CallEachShard runs call for every data shard and returns the first error.
func (r *Router) CallEachShard(ctx context.Context, call func(context.Context, model.ShardID) error) error {
	shards := listDataShards(r.directory)
	if len(shards) == 0 {
		return errNoPlacementMap
	}
	return callConcurrently(ctx, shards, directCallConcurrency, call)
}

// callConcurrently starts no call after the first error.
func callConcurrently(ctx context.Context, shards []model.ShardID, concurrency int, call func(context.Context, model.ShardID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	var hasFailed atomic.Bool
	for _, shard := range shards {
		if hasFailed.Load() {
			break
		}
		group.Go(func() error {
			err := call(ctx, shard)
			if err != nil {
				hasFailed.Store(true)
			}
			return err
		})
	}
	return group.Wait()
}
