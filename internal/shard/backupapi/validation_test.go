package backupapi_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/worker/actor"
	"gitfleet/internal/worker/layer"
)

func TestStepCall_Validate_acceptsTheLargestTagList(t *testing.T) {
	list := make([]byte, actor.MaxRefCount*object.SHA256.Size())
	_, _ = rand.NewChaCha8([32]byte{}).Read(list) // It never fails.
	data := pack.AppendChecksum(pack.AppendObject(pack.AppendHeader(nil, 1), object.TypeBlob, list), object.SHA256)
	index, _, err := ingest.IndexSmallPack(t.Context(), odb.NewStore(object.SHA256, odb.NewCache(1<<20, t.TempDir()), nil), data)
	require.NoError(t, err)
	step := backupapi.StepCall{Ordinals: layer.OrdinalRange{End: 1}, Packs: []backupapi.ImportedPack{{Data: data, Index: index}}}
	require.NoError(t, step.Validate())
	step.Packs[0].IsRows = true
	require.ErrorContains(t, step.Validate(), "describe no pack")
}
