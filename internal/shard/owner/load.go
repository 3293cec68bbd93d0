package owner

import (
	"context"

	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// serveAdvertise is the first call of a Git command, and so the only one that load refuses.
// The refusal names this node, which makes the gateway refuse further commands itself.
func (l leader) serveAdvertise(ctx context.Context, call *shardapi.AdvertiseCall) (*shardapi.AdvertiseResponse, error) {
	if !l.service.load.AdmitOperation(call.Target.Name) {
		return nil, &status.Error{Code: status.Overloaded, Message: admission.ErrOverloaded.Error(), Leader: uint64(l.service.config.Network.Self())}
	}
	defer l.service.load.EndRequest(call.Target.Name, admission.FirstStep, l.service.load.BeginRequest(call.Target.Name))
	return l.advertiseRefs(ctx, call)
}

func (l leader) serveFetch(ctx context.Context, call *shardapi.FetchCall) (*actorapi.FetchResponse, error) {
	defer l.service.load.EndRequest(call.Target.Name, admission.LaterStep, l.service.load.BeginRequest(call.Target.Name))
	return l.planFetch(ctx, call)
}

func (l leader) servePush(ctx context.Context, call *shardapi.PushCall) (*shardapi.WriteResponse, error) {
	name := call.Request.Target.Name
	defer l.service.load.EndRequest(name, admission.LaterStep, l.service.load.BeginRequest(name))
	return l.commitPush(ctx, call)
}
