package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestService_ListDelegates_boundsConnections(t *testing.T) {
	m := createMap(1000)
	s := &Service{Config: Config{Directory: openTestDirectory(t, t.TempDir(), m.Nodes[0].ID)}}
	s.Directory.applyUpdate(m.GetChanges(0))
	callerCounts := map[model.NodeID]int{}
	for _, node := range m.Nodes {
		for _, delegate := range s.listDelegates(s.getMap(), node.ID) {
			callerCounts[delegate]++
			require.LessOrEqual(t, callerCounts[delegate], 2*sectionNodeCount)
		}
	}
	require.Len(t, callerCounts, 64)
}
