package worker

import (
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actorapi"
)

// The memory that follows from a request alone. The node reserves it, so that a call waits
// outside the worker. What depends on the repository is charged inside, to a quota.Account.
const (
	// refUpdateBytes covers deciding one ref update, besides copies of its name.
	refUpdateBytes = 1 << 10
	// A request's bytes are in its frame, its decoded form, and an effect or a response.
	requestCopyCount = 3
	// A JSON body is also in the decoder's buffer, which grows by doubling.
	jsonCopyCount = 6
	// Decoding and sorting the refs of an effect takes up to decodedEffectFactor times its size.
	decodedEffectFactor = 8
	// sqliteBytes is a SQLite connection, which is outside the Go heap.
	sqliteBytes = 512 << 10
	// httpConnectionBytes covers the buffers, goroutines and socket of a content request.
	httpConnectionBytes = 64 << 10
)

func estimateRequestBytes(methodID uint8, request any) (size int) {
	switch request := request.(type) {
	case *actorapi.FetchRequest:
		return requestCopyCount * len(request.Body)
	case *actorapi.PrepareRequest:
		for index := range request.Mutations {
			mutation := &request.Mutations[index]
			size += requestCopyCount*mutation.Msgsize() + len(mutation.Updates)*refUpdateBytes
			if len(mutation.Pack) > model.MaxInlinePackBytes {
				size -= len(mutation.Pack) // A row extent is not part of the effect.
			}
		}
	case *actorapi.CheckpointRequest:
		maxEffectBytes := 0 // Effects are decoded one at a time.
		for _, effect := range request.Effects {
			size, maxEffectBytes = size+2*len(effect), max(maxEffectBytes, len(effect))
		}
		size += sqliteBytes + decodedEffectFactor*maxEffectBytes
		if len(request.RowIndexes) > 0 {
			size += 2 * model.MaxRowMergeBytes // The worker asks for one row extent at a time.
		}
	case *actorapi.DeriveRequest:
		return requestCopyCount * request.Msgsize()
	default:
		if methodID == actorapi.VerifyDatabase.GetID() {
			return sqliteBytes
		}
	}
	return size
}

func estimateContentBytes(requestURI string, body []byte) int {
	return httpConnectionBytes + jsonCopyCount*(len(requestURI)+len(body))
}

// fitsSharedWorker is false for a call that would take more than half of a shared worker's request
// budget from the actors, or all of it from the databases.
func (r *route) fitsSharedWorker() bool {
	if r.usesActor {
		return r.requestBytes <= budget.ActorRequestsBytes/2
	}
	return r.requestBytes <= budget.DatabaseRequestsBytes
}
