package largepush

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/large/dataset"
	"gitfleet/bench/stockgit"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

func TestScaledDatasets_survivePushAndClone(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for name, scale := range map[string]float64{"blob": 0.02, "small-objects": 0.01, "delta-chain": 0.02, "history": 0.002, "refs": 0.08} {
		selected, err := dataset.Find(name)
		require.NoError(t, err)
		source := t.TempDir()
		require.NoError(t, selected.Generate(source, scale))
		cluster.Nodes[0].CreateRepository("team/" + name)
		_, err = stockgit.Run(source, nil, "push", "--mirror", cluster.Nodes[0].GetRemote("team/"+name))
		require.NoError(t, err, name)
		expected, err := stockgit.Run(source, nil, "for-each-ref")
		require.NoError(t, err)
		require.Equal(t, expected, cloneAndListRefs(t, cluster.Nodes[1], "team/"+name))
	}
	requireNoWorkerCrash(t, cluster)
}

func TestDeltaChain_onBlobAboveTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const baseSize, repeatCount = 1 << 20, 130
	base := testcluster.GenerateBytes(1, baseSize)
	var builder gittest.PackBuilder
	builder.AddObject(object.TypeBlob, base)
	builder.AddOffsetDelta(gittest.EncodeDelta(baseSize, repeatCount, "a"))
	builder.AddOffsetDelta(gittest.EncodeDelta(baseSize*repeatCount+1, 1, "b"))
	id := gittest.ComputeID(object.TypeBlob, append(bytes.Repeat(base, repeatCount), "ab"...))

	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.Nodes[0].CreateRepository(repositoryName)
	report, err := sendPush(t.Context(), cluster.Nodes[0], repositoryName, bytes.NewReader(encodePush(id, builder.Encode())))
	require.NoError(t, err)
	require.Contains(t, report, "ok refs/tags/pushed")
	require.Contains(t, cloneAndListRefs(t, cluster.Nodes[1], repositoryName), id.String())
	requireNoWorkerCrash(t, cluster)
}
