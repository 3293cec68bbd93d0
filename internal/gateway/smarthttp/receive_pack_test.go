package smarthttp

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

type fixedBackend struct {
	shardapi.Backend
	result model.PushResult
}

func (b fixedBackend) Push(context.Context, *shardapi.PushRequest) (*model.PushResult, error) {
	return &b.result, nil
}

func TestService_Serve_possibleCopyIsNeitherAcceptedNorRejected(t *testing.T) {
	backend := fixedBackend{result: model.PushResult{Rejections: []string{protocol.PossibleCopyReason}}}
	response, err := serveBody(t, backend, Request{Operation: Push}, encodeDeletions(1))
	require.NoError(t, err)
	require.Regexp(t, "^[0-9a-f]{4}\x03.*"+protocol.PossibleCopyReason+".*\n0000$", response.String())

	withoutSideBand := pktline.AppendLine(nil, strings.Repeat("1", 40), " ", strings.Repeat("0", 40), " refs/heads/b0\x00report-status")
	response, err = serveBody(t, backend, Request{Operation: Push}, pktline.AppendFlush(withoutSideBand))
	require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
	require.False(t, response.HasBegun())
}
