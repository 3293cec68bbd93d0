package owner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
)

func TestIdempotencyKey_returnsTheFirstResultAfterTheStateHasChanged(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	ctx, parent, target := t.Context(), n.createTarget("a/parent"), shardapi.Target{Name: "a/fork"}
	newKey := func(key byte) *model.Idempotency { return &model.Idempotency{Key: [16]byte{key}} }
	sendWrites := func() []*model.Repository {
		fork, err := n.Router.Create(ctx, &shardapi.CreateRequest{Target: target, Parent: &parent, Idempotency: newKey(1)})
		require.NoError(t, err)
		updated, err := n.Router.Update(ctx, target, model.RepoSettings{ReadOnly: new(true)}, newKey(2))
		require.NoError(t, err)
		require.NoError(t, n.Router.Delete(ctx, target, newKey(3)))
		return []*model.Repository{fork, updated}
	}
	results := sendWrites()
	require.Equal(t, results, sendWrites(), "while the name is free")
	successor := n.createTarget(target.Name)
	require.Equal(t, results, sendWrites(), "while another repository has the name")
	require.False(t, requireCall(n, shardapi.Get, &successor).ReadOnly)
	reused := newKey(3)
	reused.Fingerprint[0]++
	require.Equal(t, status.Conflict, status.GetCode(n.Router.Delete(ctx, target, reused)))

	for _, value := range []string{"first", "second"} {
		record, err := n.Router.PutIdempotencyRecord(ctx, target, *newKey(4), []byte(value))
		require.NoError(t, err)
		require.Equal(t, "first", string(record))
	}
}

func TestFork_byARepositoryTokenIsLimitedAndRevocable(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	ctx, issuer := t.Context(), model.NewTokenID(1)
	parent, err := n.Router.Create(ctx, &shardapi.CreateRequest{Target: shardapi.Target{Name: "a/parent"}, TTLSeconds: 3600, MaxBytes: 1000})
	require.NoError(t, err)
	createFork := func(name string, maxBytes int64) (*model.Repository, error) {
		return n.Router.Create(ctx, &shardapi.CreateRequest{
			Target: shardapi.Target{Name: name, TokenID: issuer}, Parent: &shardapi.Target{Name: parent.Name},
			MaxBytes: maxBytes, Limits: &shardapi.ForkLimits{TokenExpiresAt: parent.ExpiresAt},
		})
	}
	for requested, expected := range map[int64]int64{0: 1000, 999: 999, 1001: 1000} {
		fork, err := createFork(fmt.Sprint("a/", requested), requested)
		require.NoError(t, err)
		require.Equal(t, []int64{expected, parent.ExpiresAt}, []int64{fork.MaxBytes, fork.ExpiresAt})
		require.Contains(t, *requireCall(n, shardapi.ListDerivedTokens, &shardapi.DerivedTokensCall{Issuer: issuer}), model.TokenID(fork.State.ID))
	}
}

func TestFork_failsIfItsTokenCannotBeRecordedAsDerived(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	c.stepHook = refuseProposals("Derive")
	n := c.startNode(1)
	n.waitForLeader(1)
	call := newCreateCall("a/fork")
	call.Request.Target.TokenID = model.NewTokenID(1)
	call.Request.Parent, call.Request.Limits = new(n.createTarget("a/parent")), &shardapi.ForkLimits{}
	require.Equal(t, status.Overloaded, getCallCode(n, shardapi.Create, call))
	require.Equal(t, status.NotFound, getCallCode(n, shardapi.Get, &call.Request.Target))
}

func TestOwner_checksTheHomeOfAGrantInEveryRead(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target, home, revoked := n.createTarget("a/granted"), n.createTarget("a/home"), model.NewTokenID(1)
	n.pushCommit(target, object.ID{})
	requireCall(n, shardapi.RevokeToken, &shardapi.RevokeCall{Shard: 1, Token: revoked})
	for tokenHome, expected := range map[*shardapi.Target]status.Code{
		&home:                               "",
		{Name: home.Name, TokenID: revoked}: status.Unauthenticated,
		{Name: home.Name, TokenRepo: model.NewRepoID(1)}: status.Forbidden,
		{Name: "a/deleted"}: status.Forbidden,
	} {
		target.TokenRepository = tokenHome
		for index, code := range []status.Code{
			getCallCode(n, shardapi.Get, &target),
			getCallCode(n, shardapi.GetPlacement, &target),
			getCallCode(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: target}),
			getCallCode(n, shardapi.Fetch, &shardapi.FetchCall{Target: target, ProtocolV2: true, Body: []byte("0014command=ls-refs\n0000")}),
			getCallCode(n, shardapi.ReadEvents, &shardapi.EventsCall{Target: target}),
		} {
			require.Equal(t, expected, code, "call %d for %+v", index, tokenHome)
		}
	}
}

func TestOwner_refusesEveryStepOfAPushToAReadOnlyRepository(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	uploaded := n.uploadPack(target)
	requireCall(n, shardapi.Update, &shardapi.ChangeCall{Attempt: newAttempt(), Target: target, Settings: model.RepoSettings{ReadOnly: new(true)}})
	for index, code := range []status.Code{
		getCallCode(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: target, ForPush: true}),
		getCallCode(n, shardapi.Push, newPushCall(target, object.ID{}, 0)),
		getCallCode(n, shardapi.Upload, n.spoolPack(newPushCall(target, object.ID{}, 0))),
		getCallCode(n, shardapi.Push, uploaded),
	} {
		require.Equal(t, status.Forbidden, code, "call %d", index)
	}
}

func TestUpload_ofAnInvalidPackCannotBePublished(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	call := newPushCall(n.createTarget("a/b"), object.ID{}, 0)
	call.Request.Pack[len(call.Request.Pack)-1] ^= 1
	response := requireCall(n, shardapi.Upload, n.spoolPack(call))
	require.NotEmpty(t, response.UnpackError)
	require.Zero(t, response.Upload)
}

func TestCollectionRequest_keepsRecentGarbageAndPinnedVersions(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	c.retention = time.Hour
	l := c.startNode(1).waitForLeader(1)
	id := addRecord(t, l, model.Repository{})
	addPins(t, l, id, addRecord(t, l, newForkRecord(id, addEmptyEffect(t, l, id, 1))))
	addEmptyEffect(t, l, id, 2)
	addEmptyEffect(t, l, id, 3)
	for _, test := range []struct {
		markAge         time.Duration
		isImmediate     bool
		expectedMarkSeq uint64
	}{{c.retention / 2, false, 0}, {2 * c.retention, false, 2}, {c.retention / 2, true, 3}} {
		repository := *getRecord(t, l, id)
		repository.GarbageMark = &model.GarbageMark{Seq: 2, LastGarbageSeq: 3, Time: time.Now().Add(-test.markAge).UnixMilli()}
		request, err := l.asGC().NewCollectionRequest(&repository, nil, test.isImmediate)
		require.NoError(t, err)
		require.Equal(t, test.expectedMarkSeq, request.MarkSeq)
		require.Equal(t, []uint64{1}, request.PinnedSeqs)
	}
}

func TestAncestorStates_countDependents_stopsAtAnAncestorThatIsNotFinallyDeleted(t *testing.T) {
	root, parent := model.LayerID{Repo: model.RepoID{1}}, model.LayerID{Repo: model.RepoID{2}}
	fork := newForkRecord(parent.Repo, root, parent)
	for phase, expected := range map[model.Phase][]int{model.Live: nil, model.Restorable: nil, model.Deleted: {1, 2}} {
		states := ancestorStates{parent.Repo: {Phase: phase}, root.Repo: {Phase: model.Deleted, Forks: []model.RepoID{parent.Repo, {3}}}}
		require.Equal(t, expected, states.CountDependents(&fork))
	}
}

func TestOwner_reportsAPermanentLossOnlyForAVersionThatIsGone(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	l, target := n.waitForLeader(1), n.createTarget("a/b")
	_, cause := n.ExportRetainedLayer(t.Context(), model.LayerID{Repo: target.ID, Seq: 9}, new(layer.Layer))
	require.Equal(t, status.SnapshotLost, status.GetCode(cause))
	fork := addRecord(t, l, newForkRecord(target.ID, model.LayerID{Repo: target.ID, Seq: 9}))
	require.Equal(t, status.Conflict, status.GetCode(l.ClassifyLostSnapshot(t.Context(), fork, cause)))
	require.Equal(t, status.Unavailable, status.GetCode(l.ClassifyLostSnapshot(t.Context(), model.NewRepoID(1), cause)))
}
