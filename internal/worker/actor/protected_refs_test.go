package actor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

func TestHost_Prepare_deniesForcedUpdatesOfEveryRef(t *testing.T) {
	r := newTestNode(t).createRepository()
	older, current, newer := r.pushCommit(mainBranch), r.pushCommit(mainBranch), r.pushCommit(mainBranch)
	r.state.DenyForcePush = true
	for _, name := range []string{"refs/heads/topic", "refs/tags/v1", "refs/checkpoints/1"} {
		r.pushAccepted(newMutation(nil, model.RefUpdate{Name: name, New: current}))
		for target, isAccepted := range map[object.ID]bool{{}: false, older: false, current: true, newer: name != "refs/tags/v1"} {
			response := r.prepare(newMutation(nil, model.RefUpdate{Name: name, Old: current, New: target}))
			require.Equal(t, isAccepted, response.Results[0].Rejections == nil, "%s to %q", name, target)
		}
	}
}
