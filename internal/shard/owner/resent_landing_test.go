package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
)

// The branch has the commit before the original landing, which therefore has no ref event.
func TestPush_copyOfALandingWithoutAnEventKeepsARewind(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ losesRecord, hasOtherPusher bool }{
		"recorded":               {false, false},
		"recorded, other pusher": {false, true},
		"lost":                   {true, false},
		"lost, other pusher":     {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startSingleOwner(t)
			admin := gitPusher{n, n.createTarget("a/b")}
			p, base := admin.withNewToken(), n.pushCommit(admin.target, object.ID{})
			pusher := p
			if test.hasOtherPusher {
				pusher = admin
			}
			commit := newPushCall(p.target, base, 0).Request
			push := pusher.beginCommand(true, commit.Updates...)
			push.Pack = commit.Pack
			require.Empty(t, pusher.sendPush(push))
			tip := n.readTip(p.target)
			request := p.beginCommand(true, model.RefUpdate{Name: "refs/land/main", New: tip})
			require.NotContains(t, p.sendPush(request), protocol.PossibleCopyReason)
			if test.losesRecord {
				n.resends.pushers.records.Purge()
			}
			admin.requireCommand(model.RefUpdate{Name: "refs/heads/main", Old: tip, New: base})
			result := p.sendPush(request)
			finalTip := n.readTip(p.target)
			requireRewound := func(t require.TestingT) {
				require.Equal(t, base.String(), finalTip.String())
				require.Contains(t, result, protocol.PossibleCopyReason)
			}
			if test.losesRecord && test.hasOtherPusher {
				knownbug.ExpectFailure(t, "the copy of a landing without a ref event undoes a rewind", requireRewound)
			} else {
				requireRewound(t)
			}
		})
	}
}
