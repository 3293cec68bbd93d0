package router

import (
	"context"
	"slices"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// Advertise implements shardapi.Backend.
func (r *Router) Advertise(ctx context.Context, target shardapi.Target, pushClient *shardapi.PushClient, protocolVersion int) (*shardapi.Advertisement, error) {
	start := time.Now()
	call := shardapi.AdvertiseCall{Target: target, ProtocolVersion: protocolVersion}
	if pushClient != nil {
		call.ForPush, call.Client = true, *pushClient
	}
	response, err := advertiseWithRuns(call, func(call shardapi.AdvertiseCall) (*shardapi.AdvertiseResponse, error) {
		return r.callAdvertise(ctx, call)
	})
	if err != nil {
		return nil, err
	}
	limiter.Get().RecordAdvertisement(target.Name, time.Since(start), response.Family, response.IsElastic)
	if call.ForPush {
		r.getRoute(target.FindShard(r.directory.GetShardCount())).base.setIndex(response.Index)
	}
	return &response.Advertisement, nil
}

func (r *Router) callAdvertise(ctx context.Context, call shardapi.AdvertiseCall) (*shardapi.AdvertiseResponse, error) {
	if call.ProtocolVersion != 0 {
		return Call(ctx, r, shardapi.Advertise, &call) // The owner confirms its term only to refuse.
	}
	return readWithTermReport(ctx, r, &call.Target, func(leader transport.Endpoint, options shardapi.ReadOptions) (*shardapi.AdvertiseResponse, model.ReadMetadata, error) {
		call.Options = options
		response, err := shardapi.Advertise.Call(ctx, leader, &call)
		if err != nil {
			return nil, model.ReadMetadata{}, err
		}
		return response, response.Metadata, nil
	})
}

// Fetch implements shardapi.Backend.
func (r *Router) Fetch(ctx context.Context, call shardapi.FetchCall) (*actorapi.FetchResponse, error) {
	return readWithTermReport(ctx, r, &call.Target, func(leader transport.Endpoint, options shardapi.ReadOptions) (*actorapi.FetchResponse, model.ReadMetadata, error) {
		call.Options = options
		response, err := shardapi.Fetch.Call(ctx, leader, &call)
		if err != nil {
			return nil, model.ReadMetadata{}, err
		}
		return response, response.Metadata, nil
	})
}

// Push implements shardapi.Backend. A spooled pack is uploaded before the attempt that
// publishes it, and again if the leader has lost the upload.
func (r *Router) Push(ctx context.Context, request *shardapi.PushRequest) (*model.PushResult, error) {
	var upload uint64
	isChange := func(result []byte) bool { return len(request.Updates) > 0 && hasAcceptedUpdate(result) }
	return decodeResult[model.PushResult](r.sendRejectableWrite(ctx, &request.Target, isChange,
		func(leader transport.Endpoint, attempt model.Attempt) (*shardapi.WriteResponse, error) {
			if request.Spool != nil && upload == 0 {
				uploaded, err := uploadPack(ctx, leader, request)
				if err != nil {
					return nil, err
				}
				if uploaded.UnpackError != "" {
					result, err := (&model.PushResult{UnpackError: uploaded.UnpackError}).MarshalMsg(nil)
					return &shardapi.WriteResponse{Result: result, Index: attempt.BaseIndex}, err
				}
				upload = uploaded.Upload
			}
			response, err := shardapi.Push.Call(ctx, leader, &shardapi.PushCall{Attempt: attempt, Request: *request, Upload: upload})
			if status.GetCode(err) != status.AttemptExpired {
				upload = 0
			}
			return response, err
		}))
}

// hasAcceptedUpdate takes an encoded model.PushResult.
func hasAcceptedUpdate(encoded []byte) bool {
	if len(encoded) == 0 {
		return true
	}
	result, err := decodeResult[model.PushResult](encoded, nil)
	return err != nil || result.UnpackError == "" && (result.Rejections == nil || slices.Contains(result.Rejections, ""))
}

func uploadPack(ctx context.Context, leader transport.Endpoint, request *shardapi.PushRequest) (*shardapi.UploadResponse, error) {
	upload := shardapi.PushRequest{Target: request.Target, Spool: request.Spool, AdmittedObjects: request.AdmittedObjects, LFS: request.LFS}
	upload.SpoolFormat = model.FindUpdateFormat(request.Updates)
	if request.Landing != nil {
		upload.Updates, upload.Landing = request.Updates, request.Landing
	}
	response, err := shardapi.Upload.Call(ctx, leader, &shardapi.PushCall{Request: upload})
	if status.GetCode(err) == status.OutcomeUnknown {
		return nil, status.Errorf(status.Unavailable, "upload the pack: %v", err) // An upload publishes nothing.
	}
	return response, err
}

// ReadEvents implements shardapi.Backend.
func (r *Router) ReadEvents(ctx context.Context, call shardapi.EventsCall) (*actorapi.EventsResponse, error) {
	return Call(ctx, r, shardapi.ReadEvents, &call)
}
