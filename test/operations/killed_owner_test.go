package operations

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An owner can acknowledge a push that only its followers have stored, so the recovery may drop the last ones, but never a part of one.
func TestForceRecover_fromAKilledOwnerKeepsAPrefixOfThePushes(t *testing.T) {
	d := startDataLoss(t)
	name := d.createRepository("app", d.rolledBackShard)
	d.lost[0].Pause() // The first push then needs the owner for its quorum.
	tips := []string{d.pushCommit(name, 100)}
	d.lost[0].Resume()
	d.WaitUntilHealthy()
	for _, fileBytes := range []int{100, 2 << 20, 300 << 10, 100} {
		tips = append(tips, d.pushCommit(name, fileBytes))
	}
	d.survivor.Kill()
	for _, node := range d.lost {
		node.Kill()
	}
	d.survivor.Start()
	d.recoverAllShards()

	tip, err := d.cloneTip(name)
	require.NoError(t, err)
	require.Contains(t, tips, tip)
	d.verifyClone(name, d.pushCommit(name, 100))
}
