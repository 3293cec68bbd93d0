package owner

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/owner/records"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

func TestHandle_reportsAnErrorAfterTheRequestedChangeAsUnknown(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	var command *catalog.Command
	method := transport.NewMethod[shardapi.Target, actorapi.Empty](255)
	kernel.Handle(n.records.Feature, method, func(l records.Leader, _ context.Context, _ *shardapi.Target) (*actorapi.Empty, error) {
		_, _ = l.Propose(command) // The test is of a handler that ignores the result.
		return nil, status.Errorf(status.NotFound, "a later step failed")
	})
	token, key := model.NewTokenID(1), &model.Idempotency{Key: [16]byte{1}}
	for _, test := range []struct {
		name     string
		command  catalog.Command
		expected status.Code
	}{
		{"applied", catalog.Command{Revoke: &catalog.Revocation{Token: token, ExpiresAt: time.Now().Add(time.Hour).UnixMilli()}}, status.OutcomeUnknown},
		{"rejected", catalog.Command{Tokens: []model.TokenID{token}, Idempotency: key, PutIdempotencyRecord: []byte{0}}, status.NotFound},
		{"recorded", catalog.Command{Idempotency: key, PutIdempotencyRecord: []byte{0}}, status.OutcomeUnknown},
		{"replayed", catalog.Command{Idempotency: key, PutIdempotencyRecord: []byte{0}}, status.NotFound},
		{"preparatory", catalog.Command{MarkGarbage: &model.RepoID{}}, status.NotFound},
	} {
		command = &test.command
		require.Equal(t, test.expected, getCallCode(n, method, &shardapi.Target{}), test.name)
	}
}

func TestCollection_hasAnUnknownOutcomeIfItsRepositoryIsDeletedAfterTheCommit(t *testing.T) {
	t.Parallel()
	var deleteRepository atomic.Pointer[func()]
	c := newTestCluster(t, []model.NodeID{1})
	c.retention = time.Hour
	c.stepHook = func(kind kernel.StepKind, entry []byte) (runsStep bool, fault error) {
		if kind == kernel.ProposalStep && slices.Contains(strings.Fields(describeProposal(entry)), "FinishCollection") {
			if run := deleteRepository.Swap(nil); run != nil {
				(*run)()
			}
		}
		return true, nil
	}
	n := c.startNode(1)
	n.waitForLeader(1)
	for name, idempotency := range map[string]*model.Idempotency{"a/unkeyed": nil, "a/keyed": {Key: [16]byte{1}}} {
		target := n.createTarget(name)
		rewind := newPushCall(target, object.ID{}, 0)
		rewind.Request.Updates[0].Old = n.pushCommit(target, object.ID{})
		require.Empty(t, requireCall(n, shardapi.Push, rewind).Result)

		deleteRepository.Store(new(func() { assert.NoError(t, n.Router.Delete(t.Context(), target, nil)) }))
		_, err := n.Router.CollectGarbage(t.Context(), shardapi.CollectCall{Target: target, IsImmediate: true, Idempotency: idempotency})
		require.Equal(t, status.OutcomeUnknown, status.GetCode(err), "%s: %v", name, err)
	}
}
