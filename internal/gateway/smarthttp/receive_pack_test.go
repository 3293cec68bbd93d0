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

type recordingBackend struct {
	shardapi.Backend
	followsAdvertisement bool
}

func (b *recordingBackend) Push(_ context.Context, request *shardapi.PushRequest) (*model.PushResult, error) {
	b.followsAdvertisement = request.FollowsAdvertisement
	return new(model.PushResult), nil
}

func TestService_Serve_exemptsOnlyASingleLandingFromTheCheckForCopies(t *testing.T) {
	for names, expected := range map[string]bool{"refs/land/a": false, "refs/heads/b": true, "refs/land/a refs/heads/b": true, "refs/heads/b refs/land/a": true} {
		var body []byte
		for name := range strings.FieldsSeq(names) {
			body = pktline.AppendLine(body, strings.Repeat("0", 40), " ", strings.Repeat("1", 40), " ", name)
		}
		backend := &recordingBackend{followsAdvertisement: !expected}
		_, err := serveBody(t, backend, Request{Operation: Push}, append(pktline.AppendFlush(body), "PACK"...))
		require.NoError(t, err)
		require.Equal(t, expected, backend.followsAdvertisement, names)
	}
}
