package gitservice

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

// queuedBackend queues every listing that accepts a wait.
type queuedBackend struct {
	shardapi.Backend
	duringWait           func()
	waitCount, readCount int
}

func (b *queuedBackend) WaitForTurn(context.Context, shardapi.TurnCall) {
	b.waitCount++
	b.duringWait()
}

func (b *queuedBackend) Fetch(_ context.Context, call shardapi.FetchCall) (*actorapi.FetchResponse, error) {
	if call.Target.AcceptsWait {
		return nil, shardapi.ErrQueued
	}
	b.readCount++
	return &actorapi.FetchResponse{Prefix: fmt.Append(nil, "after wait ", b.waitCount)}, nil
}

func TestCall_UploadPack_authorizesAndReadsAfterItsWait(t *testing.T) {
	for _, replacesKey := range []bool{false, true} {
		backend, response := new(queuedBackend), new(responseRecorder)
		call := admitCall(t, backend, FetchWork)
		backend.duringWait = func() {
			if replacesKey {
				call.Authority.SetKeys(keyring.UsableKeys{})
			}
		}
		err := call.UploadPack(t.Context(), FetchClient{ProtocolVersion: 2}, newInput([]byte("0000")), response)
		if replacesKey {
			require.ErrorIs(t, err, auth.ErrInvalidToken)
			require.Zero(t, backend.readCount)
		} else {
			require.NoError(t, err)
			require.Equal(t, "after wait 1", response.String())
		}
	}
}
