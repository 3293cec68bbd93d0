package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func TestPush_landingRowsOfARepositoryTokenAreLimited(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	l := n.waitForLeader(1)
	admin := gitPusher{n, n.createTarget("a/b")}
	p, base := admin.withNewToken(), n.pushCommit(admin.target, object.ID{})
	tip, state := n.pushCommit(admin.target, base), n.getState(admin.target)
	getUsage := func() int64 {
		return queryCatalog(t, l, func(c *catalog.Catalog) int64 { return c.GetLandingUsage(p.target.TokenID) })
	}
	recorded := p.newLanding(base)
	require.Contains(t, p.sendPush(recorded), "conflict")
	rowBytes := getUsage()
	require.Positive(t, rowBytes)

	// These commands leave room for one row.
	step := model.PushStep{Name: p.target.Name, Token: p.target.TokenID, Repo: state.ID, IsRejected: true}
	for remainingCount := minIdempotencyLimitBytes/rowBytes - 2; remainingCount > 0; remainingCount -= 1024 {
		command := new(catalog.Command)
		for index := range int(min(remainingCount, 1024)) {
			step.UpdatesHash++
			command.PushSteps, command.ForwardedLandings = append(command.PushSteps, step), append(command.ForwardedLandings, index)
		}
		_, err := l.propose(command)
		require.NoError(t, err)
	}
	requireCommand(t, l, catalog.Command{Update: &catalog.Update{Repo: state.ID, Settings: model.RepoSettings{MaxBytes: new(int64(1 << 20))}}})
	require.Contains(t, p.sendPush(p.newLanding(base)), "conflict")

	for isForwarded, expectedCode := range map[bool]status.Code{false: status.LimitExceeded, true: status.Forbidden} {
		request := p.newLanding(base)
		request.Target, request.IsForwarded = p.target, isForwarded
		_, err := l.commitPush(t.Context(), &shardapi.PushCall{Attempt: newAttempt(), Request: request})
		require.Equal(t, expectedCode, status.GetCode(err))
	}
	repetition := p.beginCommand(true, recorded.Updates...)
	repetition.Pack = recorded.Pack
	require.Contains(t, p.sendPush(repetition), "conflict")
	require.EqualValues(t, minIdempotencyLimitBytes, getUsage())

	p.requireCommand(newTagUpdates("", 1, tip)...)
	other := p.withNewToken()
	require.Contains(t, other.sendPush(other.newLanding(base)), "conflict")
}
