package backup

import (
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/worker/layer"
)

func TestRestore_publishesNoForkOfAFailedAncestor(t *testing.T) {
	source, target, store := newModelCluster(), newModelCluster(), newMemoryStore()
	parent, version := model.NewRepoID(1), newFileLayer(1)
	source.addRepository("team/parent", parent, version)
	source.addRepository("team/fork", model.NewRepoID(1), new(layer.Layer), version.GetSnapshot(parent))
	source.addRepository("team/flattened", model.NewRepoID(1), new(layer.Layer))
	source.records["team/flattened"].State.Lineage.Flattened = []model.LayerID{version.GetSnapshot(parent)}
	source.addRepository("team/unrelated", model.NewRepoID(1), new(layer.Layer))
	createBackup(t, source, store, true)

	releaseCount := 0
	target.beforeCall = func(operation string) error {
		switch operation {
		case backupapi.StepOperation: // Only the parent has a layer.
			return &client.Error{StatusCode: http.StatusForbidden}
		case backupapi.ReleaseOperation:
			releaseCount++
		}
		return nil
	}
	report, err := Restore(t.Context(), target, store, RestoreOptions{Log: discardLog})
	require.NoError(t, err)
	require.Len(t, report.Failures, 3)
	for _, failure := range report.Failures[:2] {
		require.Contains(t, failure.Error, "it inherits from team/parent", failure.Name)
	}
	require.Len(t, target.records, 1)
	require.Contains(t, target.records, "team/unrelated")
	require.Zero(t, releaseCount, "a repeated restore needs the pins of this one")
}

// stepRecorder records the steps of one import.
type stepRecorder struct {
	*modelCluster
	steps []*backupapi.StepCall
}

func (r *stepRecorder) CallBackupOperation(ctx context.Context, operation string, message []byte, openFiles func() io.Reader) ([]byte, error) {
	if operation == backupapi.StepOperation {
		step, _ := decodeValue[backupapi.StepCall](message, nil)
		r.steps = append(r.steps, step)
	}
	return r.modelCluster.CallBackupOperation(ctx, operation, message, openFiles)
}

func TestRestore_splitsALargeLayerIntoBoundedSteps(t *testing.T) {
	for name, test := range map[string]struct{ refCount, packCount, paddingBytes int }{
		"many refs":   {refCount: 30_000},
		"many packs":  {packCount: backupapi.MaxStepPacks + 1},
		"large packs": {packCount: 48, paddingBytes: maxStepBytes / 16},
	} {
		contents := layer.Contents{Summary: layer.Summary{Seq: 1, EffectID: 1}}
		for number := range test.refCount {
			contents.Refs = append(contents.Refs, newModelEntry(100_000+number, 1))
		}
		for ordinal := range int64(test.packCount) {
			added := newModelPack(ordinal, 1, 0)
			added.Data = append(added.Data, make([]byte, test.paddingBytes)...)
			contents.Packs = append(contents.Packs, added)
		}
		source, target, store := newModelCluster(), &stepRecorder{modelCluster: newModelCluster()}, newMemoryStore()
		expected := layer.New(&contents)
		source.addRepository("team/large", model.NewRepoID(1), expected)
		createBackup(t, source, store, true)
		report, err := Restore(t.Context(), target, store, RestoreOptions{Log: discardLog})
		require.NoError(t, err, name)
		requireWholeRestore(t, source, report)
		require.Equal(t, describeLayer(expected), describeLayer(target.layers[target.records["team/large"].Origin.Restored]), name)
		for _, step := range target.steps {
			require.Less(t, len(encodeValue(step)), maxStepBytes*5/4, name)
			require.LessOrEqual(t, len(step.Packs), backupapi.MaxStepPacks, name)
		}
	}
}
