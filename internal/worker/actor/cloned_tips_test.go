package actor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/worker/actorapi"
)

func TestSelectClonedTips_omitsOnlyWhatAForkAlwaysAdvertises(t *testing.T) {
	parent := newTestNode(t).createRepository()
	mainTip := parent.pushCommit(mainBranch)
	var branches []string
	var branchTip object.ID
	for index := range 5 * maxForkPointHaves {
		branches = append(branches, fmt.Sprintf("refs/heads/branch%02d", index))
		branchTip = parent.pushCommit(branches[index])
	}
	fork := parent.fork()
	require.Equal(t, []object.ID{branchTip}, selectClonedTips(fork.openView(), []object.ID{mainTip, branchTip}))
	for _, branch := range append([]string{mainBranch}, branches...) {
		fork.pushCommit(branch)
	}
	require.Contains(t, callHost(fork.node, (*Host).ListRefs, &actorapi.ListRefsRequest{Repo: fork.state}).Haves, mainTip)
}
