package actor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
)

// revertedLanding describes what lies between the revert of a landing and its reapplication.
type revertedLanding struct {
	laterCommitCount, laterCopyCount int
	isThirdCopy                      bool
}

func TestHost_Prepare_refusesAReappliedCommitFarBehindTheTip(t *testing.T) {
	require.False(t, landRevertedChange(t, revertedLanding{laterCommitCount: 64, laterCopyCount: 3}))
}

func TestHost_Prepare_keepsARevertOfAnOldLanding(t *testing.T) {
	for issue, test := range map[string]revertedLanding{
		"a reapplied commit lands again after four copies with its author header and message": {laterCopyCount: 4},
		"a reapplied commit lands again after 10,000 commits that were not replayed":          {laterCommitCount: 10_000},
		"a third copy made by 5c1499f is not recognized":                                      {isThirdCopy: true},
	} {
		hasLanded := landRevertedChange(t, test)
		knownbug.ExpectFailure(t, issue, func(t require.TestingT) { require.False(t, hasLanded) })
	}
}

// landRevertedChange reports whether the reapplication moved the branch.
func landRevertedChange(t *testing.T, test revertedLanding) bool {
	r := newTestNode(t).createRepository()
	landCommit := func(source object.ID, data []byte) object.ID {
		return r.push(newLanding(model.StrategyRebase, source, data)).Results[0].Landings[0].New
	}
	base, baseData := newCommitOfFiles(object.ID{}, "a")
	r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
	landCommit(newCommitOfFiles(base, "a", "b"))
	tip := landCommit(newCommitOfFiles(base, "a", "reverted"))
	var later gittest.PackBuilder
	landed, revertedTree := tip, addTreeOfFiles(&later, "a", "b")
	for range 1 + test.laterCommitCount {
		tip = later.AddCommitOfTree(revertedTree, tip)
	}
	r.pushAccepted(newMutation(later.Encode(), model.RefUpdate{Name: mainBranch, Old: landed, New: tip}))
	names := []string{"a", "b"}
	for index := range test.laterCopyCount {
		names = append(names, fmt.Sprint("c", index))
		tip = landCommit(newCommitOfFiles(base, "a", names[len(names)-1]))
	}
	source, data := newCommitOfFiles(tip, append(names, "reverted")...)
	if test.isThirdCopy {
		// Its headers name the second and the first copy, which are on other branches.
		var builder gittest.PackBuilder
		first, _ := r.node.newCommit()
		second, _ := r.node.newCommit()
		source = builder.AddObject(object.TypeCommit, fmt.Appendf(nil,
			"tree %s\nparent %s\nauthor %s\ncommitter %[3]s\nlanded-from %s\nlanded-from %s\nlanded-tree %[1]s\n\nChange file\n",
			addTreeOfFiles(&builder, "a", "reverted"), base, "Test <test@example.com> 1700000000 +0000", second, first))
		data = builder.Encode()
	}
	landCommit(source, data)
	return collectRefs(r.openView())[mainBranch] != tip
}
