package owner

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/owner/recovery"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
)

func TestOwner_statesTheConditionOfAnUnconfirmedRead(t *testing.T) {
	t.Parallel()
	n, follower := startTwoResigningReplicas(t)
	target := n.createTarget("a/present")
	for _, checksCondition := range []bool{false, true} {
		options := shardapi.ReadOptions{ChecksCondition: checksCondition}
		var expected model.ReadCondition
		if checksCondition {
			expected = model.ReadCondition{Term: n.waitForLeader(1).Term, Followers: [2]model.NodeID{follower.network.Self()}}
		}
		listRefs := &shardapi.FetchCall{Target: target, ProtocolV2: true, Body: []byte("0014command=ls-refs\n0000"), Options: options}
		require.Equal(t, expected, requireCall(n, shardapi.Fetch, listRefs).Metadata.Condition)
		require.Equal(t, expected, requireCall(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: target, Options: options}).Metadata.Condition)
	}
}

// The owner believes for another second that it leads. A refusal such as NotFound is an answer too.
func TestOwner_answersNothingWithoutAQuorum(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n, follower := startTwoResigningReplicas(t)
	target, absent := n.createTarget("a/present"), shardapi.Target{Name: "a/absent"}
	parent := n.pushCommit(target, object.ID{})
	tip := n.pushCommit(target, parent)
	empty, contended := n.createTarget("a/empty"), n.createTarget("a/contended")
	n.pushCommit(contended, object.ID{})
	fetch := &shardapi.FetchCall{Target: target, Body: []byte("0032want " + tip.String() + "\n00000032have " + parent.String() + "\n0009done\n")}
	listRefs := &shardapi.FetchCall{Target: target, ProtocolV2: true, Body: []byte("0014command=ls-refs\n0000")}
	requireCall(n, shardapi.Fetch, fetch)
	requireCall(n, shardapi.Fetch, listRefs)
	requireCall(n, shardapi.List, &shardapi.ListCall{Shards: []model.ShardID{1}, Limit: 9})
	l := n.waitForLeader(1)
	ctx, cancel := context.WithCancel(t.Context())

	follower.stop()
	var calls sync.WaitGroup
	for name, call := range map[string]func() status.Code{
		"get":        func() status.Code { return getCallCode(n, shardapi.Get, &target) },
		"get absent": func() status.Code { return getCallCode(n, shardapi.Get, &absent) },
		"forks": func() status.Code {
			return getCallCode(n, shardapi.ListForks, &shardapi.ListForksCall{Parent: target, Limit: 1})
		},
		"collect": func() status.Code {
			return getCallCode(n, shardapi.CollectGarbage, &shardapi.CollectCall{Target: target})
		},
		"ancestor": func() status.Code {
			return getCallCode(n, fork.DescribeAncestorMethod, &fork.PinCall{Key: catalog.PinKey{Parent: model.NewRepoID(1)}})
		},
		"placement": func() status.Code { return getCallCode(n, shardapi.GetPlacement, &target) },
		"advertise": func() status.Code { return getCallCode(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: target}) },
		"advertise for push": func() status.Code {
			return getCallCode(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: target, ForPush: true})
		},
		"capabilities of absent": func() status.Code {
			return getCallCode(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: absent, ProtocolVersion: 2})
		},
		"advertise absent under a condition": func() status.Code {
			return getCallCode(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: absent, Options: shardapi.ReadOptions{ChecksCondition: true}})
		},
		"fetch absent under a condition": func() status.Code {
			return getCallCode(n, shardapi.Fetch, &shardapi.FetchCall{Target: absent, Options: shardapi.ReadOptions{ChecksCondition: true}})
		},
		"fetch":   func() status.Code { return getCallCode(n, shardapi.Fetch, fetch) },
		"ls-refs": func() status.Code { return getCallCode(n, shardapi.Fetch, listRefs) },
		"events":  func() status.Code { return getCallCode(n, shardapi.ReadEvents, &shardapi.EventsCall{Target: target}) },
		"list": func() status.Code {
			return getCallCode(n, shardapi.List, &shardapi.ListCall{Shards: []model.ShardID{1}, Limit: 9})
		},
		"namespace feed": func() status.Code { return getCallCode(n, shardapi.ReadFeed, &shardapi.FeedCall{Namespace: "a"}) },
		"usage":          func() status.Code { return getCallCode(n, shardapi.GetUsage, &shardapi.UsageCall{Shard: 1}) },
		"restore absent": func() status.Code { return getCallCode(n, shardapi.Restore, &shardapi.ChangeCall{Target: absent}) },
		"derived tokens": func() status.Code {
			return getCallCode(n, shardapi.ListDerivedTokens, &shardapi.DerivedTokensCall{Issuer: model.NewTokenID(1)})
		},
		"idempotency record": func() status.Code {
			return getCallCode(n, shardapi.IdempotencyRecord, &shardapi.IdempotencyRecordCall{})
		},
		"create existing":    func() status.Code { return getCallCode(n, shardapi.Create, newCreateCall(target.Name)) },
		"update absent":      func() status.Code { return getCallCode(n, shardapi.Update, &shardapi.ChangeCall{Target: absent}) },
		"delete absent":      func() status.Code { return getCallCode(n, shardapi.Delete, &shardapi.ChangeCall{Target: absent}) },
		"push":               func() status.Code { return getCallCode(n, shardapi.Push, newPushCall(empty, object.ID{}, 0)) },
		"push to absent":     func() status.Code { return getCallCode(n, shardapi.Push, newPushCall(absent, object.ID{}, 0)) },
		"push that is stale": func() status.Code { return getCallCode(n, shardapi.Push, newPushCall(contended, object.ID{}, 0)) },
		"resolve": func() status.Code {
			return getCallCode(n, shardapi.Resolve, &shardapi.ResolveCall{Shard: 1, Attempt: newAttempt()})
		},
		"resolve later base": func() status.Code {
			return getCallCode(n, shardapi.Resolve, &shardapi.ResolveCall{Shard: 1, Attempt: model.Attempt{BaseIndex: 999}})
		},
		"revoke": func() status.Code {
			return getCallCode(n, shardapi.RevokeToken, &shardapi.RevokeCall{Shard: 1, Token: model.NewTokenID(1)})
		},
		"check fork": func() status.Code {
			return getCallCode(n, fork.CheckForkMethod, &fork.CheckForkCall{Fork: model.NewRepoID(1)})
		},
		"recovery": func() status.Code { return getCallCode(n, kernel.GetRecoveryMethod, &kernel.ShardCall{Shard: 1}) },
		"revocations": func() status.Code {
			return getCallCode(n, recovery.ListRevocationsMethod, &recovery.RevocationsCall{Shard: 1})
		},
		"claim pins": func() status.Code {
			return getCallCode(n, recovery.ClaimPinsMethod, &recovery.ClaimPinsCall{Shard: 1, Recovered: 2})
		},
		"restore pins": func() status.Code { return getCallCode(n, fork.RebuildPinsMethod, &fork.RebuildPinsCall{Shard: 1}) },
		"read forks": func() status.Code {
			return getCallCode(n, fork.ReadForksMethod, &fork.ReadForksCall{Forks: []model.RepoID{target.ID}})
		},
		"content": func() status.Code {
			_, err := n.Router.RequestContent(ctx, absent, "/log", nil)
			return status.GetCode(err)
		},
	} {
		calls.Go(func() {
			assert.Contains(t, []status.Code{status.NotLeader, status.Unavailable, status.OutcomeUnknown}, call(), name)
		})
	}
	_, err := n.ExportRetainedLayer(t.Context(), model.LayerID{Repo: target.ID, Seq: 9}, new(layer.Layer))
	assert.Equal(t, status.Unavailable, status.GetCode(err), "a later leader may have that version")
	waitUntil(t, l.HasTermEnded)
	cancel()
	calls.Wait()
}

func TestOwner_usesNothingOfAnEarlierTerm(t *testing.T) {
	t.Parallel()
	first, second := startTwoReplicas(t)
	target, formerLeader := first.createTarget("a/b"), first.waitForLeader(1)
	tip := first.pushCommit(target, first.pushCommit(target, object.ID{}))
	require.Equal(t, tip, first.readTip(target))
	second.takeLeadership(first)
	tip = second.pushCommit(target, tip)
	first.takeLeadership(second)

	require.Equal(t, tip, first.readTip(target))
	require.Empty(t, first.read.RecentPushes.ListPushes(first.getState(target)))
	_, err := formerLeader.Propose(&catalog.Command{Delete: &target.ID})
	require.Equal(t, status.NotLeader, status.GetCode(err))
}

func TestOwner_checksIdentityAndRevocationInEveryRequest(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target, revoked := n.createTarget("a/b"), model.NewTokenID(1)
	requireCall(n, shardapi.RevokeToken, &shardapi.RevokeCall{Shard: 1, Token: revoked})
	l, pending := n.waitForLeader(1), model.NewRepoID(1)
	l.asFork().State.ActiveForks.Store(pending, nil)
	requireCommand(t, l, catalog.Command{Create: &model.Repository{State: model.RepoState{ID: pending}, Name: "a/pending", Phase: model.PendingFork}})
	for _, testCase := range []struct {
		target   shardapi.Target
		expected status.Code
	}{
		{shardapi.Target{Name: target.Name, TokenID: revoked}, status.Unauthenticated},
		{shardapi.Target{Name: target.Name, TokenFamily: revoked}, status.Unauthenticated},
		{shardapi.Target{Name: target.Name, TokenRepo: model.NewRepoID(1)}, status.Forbidden},
		{shardapi.Target{Name: target.Name, ID: model.NewRepoID(1)}, status.NotFound},
		{shardapi.Target{Name: "a/pending"}, status.NotFound},
	} {
		refused := testCase.target
		for index, code := range []status.Code{
			getCallCode(n, shardapi.Get, &refused),
			getCallCode(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: refused}),
			getCallCode(n, shardapi.Fetch, &shardapi.FetchCall{Target: refused}),
			getCallCode(n, shardapi.ReadEvents, &shardapi.EventsCall{Target: refused}),
			getCallCode(n, shardapi.Push, newPushCall(refused, object.ID{}, 0)),
			getCallCode(n, shardapi.Upload, n.spoolPack(newPushCall(refused, object.ID{}, 0))),
			getCallCode(n, shardapi.Update, &shardapi.ChangeCall{Attempt: newAttempt(), Target: refused}),
			getCallCode(n, shardapi.Delete, &shardapi.ChangeCall{Attempt: newAttempt(), Target: refused}),
		} {
			require.Equal(t, testCase.expected, code, "call %d for %+v", index, refused)
		}
	}
	create := newCreateCall("a/new")
	create.Request.Target.TokenID = revoked
	require.Equal(t, status.Unauthenticated, getCallCode(n, shardapi.Create, create))
	require.Equal(t, status.Unauthenticated, getCallCode(n, shardapi.List, &shardapi.ListCall{Shards: []model.ShardID{1}, Limit: 9, Token: revoked}))
}
