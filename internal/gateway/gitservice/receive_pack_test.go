package gitservice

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

func TestCall_ReceivePack_possibleCopyIsNeitherAcceptedNorRejected(t *testing.T) {
	backend := fixedBackend{result: model.PushResult{Rejections: []string{protocol.PossibleCopyReason}}}
	response, err := servePush(t, backend, encodeDeletions(1))
	require.NoError(t, err)
	require.Regexp(t, "^[0-9a-f]{4}\x03.*"+protocol.PossibleCopyReason+".*\n0000$", response.String())

	withoutSideBand := pktline.AppendLine(nil, strings.Repeat("1", 40), " ", strings.Repeat("0", 40), " refs/heads/b0\x00report-status")
	response, err = servePush(t, backend, pktline.AppendFlush(withoutSideBand))
	require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
	require.False(t, response.HasBegun())
}

func TestPushExchange_checkReport_hidesOnlyTheFailureOfASpooledPackThatMayBeResent(t *testing.T) {
	for _, mayBeResent := range []bool{false, true} {
		push := pushExchange{delivery: testDelivery(mayBeResent)}
		for _, result := range []model.PushResult{{}, {UnpackError: "reason"}, {Rejections: []string{"", "reason"}}} {
			require.NoError(t, push.checkReport(&result))
		}
		push.input.Size = model.MaxSmallPushBytes + 1
		require.Equal(t, mayBeResent, status.GetCode(push.checkReport(&model.PushResult{UnpackError: "reason"})) == status.OutcomeUnknown)
	}
}
