package gitservice

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// recordingBackend rejects the first update of a push, and reports a landing for the last.
type recordingBackend struct {
	shardapi.Backend
	updates []model.RefUpdate
}

func (b *recordingBackend) Push(_ context.Context, request *shardapi.PushRequest) (*model.PushResult, error) {
	b.updates = append(b.updates, request.Updates...)
	result := &model.PushResult{Rejections: make([]string, len(request.Updates)), Landings: []model.Landing{{UpdateIndex: len(request.Updates) - 1}}}
	result.Rejections[0] = protocol.StaleReason
	return result, nil
}

func TestCall_Push_passesOnlyAllowedUpdatesToTheOwner(t *testing.T) {
	backend, id := new(recordingBackend), object.NewID([]byte("12345678901234567890"))
	call := admitCall(t, backend, PushWork)
	call.Claims.PushRefs = protocol.RefPatterns{"refs/heads/own/*"}
	denied, allowed := model.RefUpdate{Name: "refs/heads/main", New: id}, model.RefUpdate{Name: "refs/heads/own/a", New: id}
	landing, deletion := model.RefUpdate{Name: "refs/land/own/b", New: id}, model.RefUpdate{Name: "refs/heads/own/c", Old: id}

	_, err := call.Push(t.Context(), &shardapi.PushRequest{Updates: []model.RefUpdate{allowed, denied}})
	require.Equal(t, status.Forbidden, status.GetCode(err))
	for _, request := range []shardapi.PushRequest{
		{Updates: []model.RefUpdate{allowed, denied}, Atomic: true},
		{Updates: []model.RefUpdate{deletion, denied}, Spool: new(model.Extent)},
	} {
		result, err := call.pushAllowedUpdates(t.Context(), &request)
		require.NoError(t, err)
		require.Equal(t, []string{protocol.AtomicReason, call.describeDenial()}, result.Rejections)
	}
	require.Empty(t, backend.updates)

	result, err := call.pushAllowedUpdates(t.Context(), &shardapi.PushRequest{Updates: []model.RefUpdate{denied, allowed, denied, landing}})
	require.NoError(t, err)
	require.Equal(t, []model.RefUpdate{allowed, landing}, backend.updates)
	require.Equal(t, []string{call.describeDenial(), protocol.StaleReason, call.describeDenial(), ""}, result.Rejections)
	require.Equal(t, 3, result.Landings[0].UpdateIndex)
}
