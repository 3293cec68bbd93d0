package gitservice

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// committedBackend has applied every attempt with result.
type committedBackend struct {
	shardapi.Backend
	result []byte
}

func (b committedBackend) ResolvePush(context.Context, shardapi.Target, model.Attempt) ([]byte, bool, error) {
	return b.result, true, nil
}

func TestCall_ResolvePush_reportsDeniedUpdates(t *testing.T) {
	resolvePush := func(result []byte) (report string, err error) {
		call, response := admitCall(t, committedBackend{result: result}, PushWork), new(responseRecorder)
		call.Claims.PushRefs = protocol.RefPatterns{"refs/heads/b1", "refs/heads/b2"}
		_, err = call.ResolvePush(t.Context(), model.Attempt{}, testDelivery(false), newInput(encodeDeletions(3)), response)
		return response.String(), err
	}
	encodeResult := func(rejections ...string) []byte {
		encoded, err := (&model.PushResult{Rejections: rejections}).MarshalMsg(nil)
		require.NoError(t, err)
		return encoded
	}
	for expected, result := range map[string][]byte{"ok refs/heads/b2": nil, "ng refs/heads/b2 reason": encodeResult("", "reason")} {
		report, err := resolvePush(result)
		require.NoError(t, err)
		require.Regexp(t, "(?s)ng refs/heads/b0 the token may not.*ok refs/heads/b1.*"+expected, report)
	}
	_, err := resolvePush(encodeResult("", "", "reason"))
	require.ErrorContains(t, err, "not that of a push with 2 allowed updates")
}
