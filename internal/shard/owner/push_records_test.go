package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/pushdedup"
	"gitfleet/internal/support/prerequisite"
)

func TestPush_recordsOfARepositoryTokenAreLimited(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n := startSingleOwner(t)
	l := n.waitForLeader(1)
	admin := gitPusher{n, n.createTarget("a/b")}
	p, base := admin.withNewToken(), n.pushCommit(admin.target, object.ID{})
	tip, state := n.pushCommit(admin.target, base), n.getState(admin.target)
	getUsage := func() int64 {
		return queryCatalog(t, l, func(c *catalog.Catalog) int64 { return c.GetPushRecordUsage(p.target.TokenID) })
	}
	recorded := p.newLanding(base)
	recorded.MayBeResent = false
	require.Contains(t, p.sendPush(recorded), "conflict")
	rowBytes := getUsage() / 2
	require.Positive(t, rowBytes)

	// These commands fill the limit.
	step := model.PushStep{Name: p.target.Name, Token: p.target.TokenID, Repo: state.ID, Key: pushdedup.IdentityKeyStart, IsRejected: true}
	for remainingCount := kernel.MinIdempotencyLimitBytes/rowBytes - 2; remainingCount > 0; remainingCount -= 1024 {
		command := new(catalog.Command)
		for index := range int(min(remainingCount, 1024)) {
			step.Key++
			command.PushSteps, command.PushRecords = append(command.PushSteps, step), append(command.PushRecords, index)
		}
		_, err := l.Propose(command)
		require.NoError(t, err)
	}
	requireCommand(t, l, catalog.Command{Update: &catalog.Update{Repo: state.ID, Settings: model.RepoSettings{MaxBytes: new(int64(1 << 20))}}})

	require.Contains(t, p.sendPush(p.newLanding(base)), protocol.PossibleCopyReason, "no record stops its other transmissions")
	for range 3 {
		landing := p.newLanding(tip)
		p.sendPush(landing)
		admin.requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: landing.Updates[0].New, New: tip})
		p.requireCopy(landing)
	}
	require.EqualValues(t, kernel.MinIdempotencyLimitBytes+2*rowBytes, getUsage())

	p.requireCommand(newTagUpdates("", 1, tip)...)
	other := p.withNewToken()
	require.Contains(t, other.sendPush(other.newLanding(base)), "conflict")
}
