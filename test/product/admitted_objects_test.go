package product

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
)

func TestAdmittedObjectNeedsNoSecondAdmission(t *testing.T) {
	const parent, fork, squashingFork = "team/parent", "team/fork", "team/squashing"
	f := startFixture(t)
	f.createWithLines(parent)
	f.getNode(0).ForkRepository(parent, fork)
	f.getNode(0).ForkRepository(parent, squashingFork)
	w := f.cloneRepository(parent)
	commit := w.CommitFile(".gitattributes", []byte("*.x"+strings.Repeat(" a", 1200)+"\n"))
	w.RunGit("push", "--push-option=admit-objects="+w.RunGit("rev-parse", "HEAD:.gitattributes"))
	require.Equal(t, commit, f.createMerge(fork, api.MergeRequest{SourceRepo: parent, SourceRef: "main", Strategy: api.StrategyFastForward}).ID)

	_, err := f.admin.CreateMerge(t.Context(), squashingFork, api.MergeRequest{SourceRepo: parent, SourceRef: "main", Strategy: api.StrategySquash})
	knownbug.ExpectFailure(t, "a merge that must copy an admitted object refuses it", func(t require.TestingT) { require.NoError(t, err) })

	w.RunGit("revert", "--no-edit", "HEAD")
	w.CommitFile("other", nil)
	w.RunGit("push")
	w.RunGit("revert", "--no-edit", "HEAD~")
	w.RunGit("push")
}
