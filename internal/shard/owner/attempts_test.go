package owner

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

func (n *testNode) resolveAttempt(attempt model.Attempt) *shardapi.WriteResponse {
	return requireCall(n, shardapi.Resolve, &shardapi.ResolveCall{Shard: 1, Attempt: attempt})
}

func TestResolve_decidesEveryKindOfWriteOnce(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target, deleted := n.createTarget("a/b"), n.createTarget("a/deleted")
	for name, write := range map[string]func(model.Attempt) (*shardapi.WriteResponse, error){
		"create": func(attempt model.Attempt) (*shardapi.WriteResponse, error) {
			return callNode(n, shardapi.Create, &shardapi.CreateCall{Attempt: attempt, Request: newCreateCall("a/new").Request})
		},
		"fork": func(attempt model.Attempt) (*shardapi.WriteResponse, error) {
			return callNode(n, shardapi.Create, &shardapi.CreateCall{Attempt: attempt, Request: shardapi.CreateRequest{Target: shardapi.Target{Name: "a/fork"}, Parent: &target}})
		},
		"push": func(attempt model.Attempt) (*shardapi.WriteResponse, error) {
			return callNode(n, shardapi.Push, &shardapi.PushCall{Attempt: attempt, Request: newPushCall(target, object.ID{}, 0).Request})
		},
		"update": func(attempt model.Attempt) (*shardapi.WriteResponse, error) {
			return callNode(n, shardapi.Update, &shardapi.ChangeCall{Attempt: attempt, Target: target})
		},
		"delete": func(attempt model.Attempt) (*shardapi.WriteResponse, error) {
			return callNode(n, shardapi.Delete, &shardapi.ChangeCall{Attempt: attempt, Target: deleted})
		},
	} {
		delayed, applied := newAttempt(), newAttempt()
		require.True(t, n.resolveAttempt(delayed).Aborted, name)
		_, err := write(delayed)
		require.Equal(t, status.AttemptExpired, status.GetCode(err), "%s after its abort", name)
		require.True(t, n.resolveAttempt(delayed).Aborted, name)
		_, err = write(model.Attempt{Nonce: 1, BaseIndex: 999})
		require.Equal(t, status.AttemptExpired, status.GetCode(err), "%s with a base that the log lacks", name)

		response, err := write(applied)
		require.NoError(t, err, name)
		resolved := n.resolveAttempt(applied)
		require.False(t, resolved.Aborted, name)
		require.Equal(t, string(response.Result), string(resolved.Result), name)
	}
}

func TestPush_batchHasOneWinnerAndRecordsOnlyWhatItApplied(t *testing.T) {
	t.Parallel()
	const racerCount = 16
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	calls, responses := make([]*shardapi.PushCall, racerCount), make([]*shardapi.WriteResponse, racerCount)
	var racers errgroup.Group
	for index := range calls {
		calls[index] = newPushCall(target, object.ID{}, 0)
		request := &calls[index].Request
		request.Idempotency, request.IdempotencyRecord = &model.Idempotency{Key: [16]byte{byte(index)}}, []byte("record")
		if commit := request.Updates[0].New; index%2 == 0 {
			request.Updates = append(request.Updates, model.RefUpdate{Name: "refs/heads/own-" + commit.String(), New: commit})
		}
		racers.Go(func() (err error) {
			responses[index], err = callNode(n, shardapi.Push, calls[index])
			return err
		})
	}
	require.NoError(t, racers.Wait())
	tip := n.readTip(target)
	for index, call := range calls {
		isWinner := call.Request.Updates[0].New == tip
		require.Equal(t, isWinner, len(responses[index].Result) == 0)
		isApplied, resolved := isWinner || len(call.Request.Updates) == 2, n.resolveAttempt(call.Attempt)
		require.Equal(t, isApplied, !resolved.Aborted)
		if isApplied {
			require.Equal(t, string(responses[index].Result), string(resolved.Result))
		}
		record := requireCall(n, shardapi.IdempotencyRecord, &shardapi.IdempotencyRecordCall{Idempotency: *call.Request.Idempotency})
		require.Equal(t, isApplied, record.Found)
	}
}

func TestWrite_hasAnUnknownOutcomeIfItsEntryMayCommit(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n, follower := startTwoResigningReplicas(t)
	target := n.createTarget("a/b")
	tip := n.pushCommit(target, object.ID{})
	follower.network.Close()
	var writes errgroup.Group
	codes := make([]status.Code, 2)
	writes.Go(func() error {
		codes[0] = getCallCode(n, shardapi.Push, newPushCall(target, tip, 0))
		return nil
	})
	codes[1] = getCallCode(n, shardapi.Create, newCreateCall("a/new"))
	require.NoError(t, writes.Wait())
	// NotLeader is right only if the call was delayed until the owner had stepped down.
	require.Subset(t, []status.Code{status.OutcomeUnknown, status.NotLeader}, codes)
}
