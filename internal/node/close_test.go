package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNode_closeComponents_returnsIfAComponentHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var n node
		n.addCloser(func() { <-t.Context().Done() })
		require.ErrorContains(t, n.closeComponents(), "did not close")
	})
}
