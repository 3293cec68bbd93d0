package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/worker/layer"
)

// modelCluster serves the backup operations from layers in memory. The content of an extent is its id.
type modelCluster struct {
	mutex   sync.Mutex
	records map[string]*model.Repository
	layers  map[model.LayerID]*layer.Layer
	imports map[model.RepoID]*layer.Layer
	// version is 0 for model.SupportedClusterVersion.
	version model.ClusterVersion
	// beforeCall, unless it is nil, can change the cluster or fail the call.
	beforeCall func(operation string) error
}

func newModelCluster() *modelCluster {
	return &modelCluster{records: map[string]*model.Repository{}, layers: map[model.LayerID]*layer.Layer{}, imports: map[model.RepoID]*layer.Layer{}}
}

func (c *modelCluster) CallBackupOperation(ctx context.Context, operation string, message []byte, openFiles func() io.Reader) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.beforeCall != nil {
		if err := c.beforeCall(operation); err != nil {
			return nil, err
		}
	}
	switch operation {
	case backupapi.ListOperation:
		call, err := decodeValue[backupapi.ListCall](message, nil)
		var page shardapi.Repositories
		for _, name := range slices.Sorted(maps.Keys(c.records)) {
			if name > call.AfterName && strings.HasPrefix(name, call.Prefix) && len(page) < call.Limit {
				page = append(page, c.records[name])
			}
		}
		return encodeValue(page), err
	case backupapi.ListRevocationsOperation:
		return encodeValue(new(backupapi.Revocations)), nil
	case backupapi.ExportOperation:
		call, _ := decodeValue[backupapi.ExportCall](message, nil)
		return c.exportLayer(call)
	case backupapi.ReadOperation:
		call, err := decodeValue[backupapi.ReadCall](message, nil)
		return call.Extent.ID[:], err
	case backupapi.BeginOperation:
		id := model.NewRepoID(1)
		c.imports[id] = new(layer.Layer)
		return encodeValue(&backupapi.BeginResponse{Import: &model.ImportID{Repo: id}}), nil
	case backupapi.StepOperation:
		call, _ := decodeValue[backupapi.StepCall](message, nil)
		return nil, c.applyStep(call, openFiles)
	case backupapi.FinishOperation:
		if call, _ := decodeValue[backupapi.FinishCall](message, nil); call.Repository != nil {
			c.records[call.Repository.Name] = call.Repository
		}
	}
	return nil, ctx.Err()
}

func (c *modelCluster) DescribeBackupCluster(context.Context) (*api.Cluster, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &api.Cluster{ID: fmt.Sprintf("%p", c), ClusterVersion: int(cmp.Or(c.version, model.SupportedClusterVersion))}, nil
}

func (c *modelCluster) exportLayer(call *backupapi.ExportCall) ([]byte, error) {
	response := &backupapi.ExportResponse{LayerID: call.LayerID, Repository: model.Repository{Name: "deleted/ancestor"}}
	if live := c.records[call.Name]; live != nil {
		response.Repository, response.LayerID = *live, live.State.GetLayerID()
	}
	if exported := c.layers[response.LayerID]; exported != nil {
		response.Totals = exported.Totals
		response.RefParts, response.Packs = backupapi.SplitLayer(exported, call.KnownHashes)
	} else if response.LayerID.Seq > 0 {
		return nil, &client.Error{Code: client.CodeNotFound}
	}
	return encodeValue(response), nil
}

// applyStep keeps the seq that has added a file in the field Node of its extent.
func (c *modelCluster) applyStep(call *backupapi.StepCall, openFiles func() io.Reader) (err error) {
	current := c.imports[call.Import.Repo]
	effect := layer.Effect{ID: call.EffectID, ParentID: current.EffectID, Totals: call.Totals, CopiedRefs: call.Refs, RetiredPacks: call.Ordinals}
	var retiredSeqs []uint64
	for _, old := range current.Packs {
		if call.Ordinals.Contains(old.Ordinal) && old.DataExtent != nil {
			retiredSeqs = append(retiredSeqs, uint64(old.DataExtent.Node))
		}
	}
	if !slices.Equal(retiredSeqs, call.RetiredSeqs) || openFiles != nil && len(call.Packs) != 1 {
		return fmt.Errorf("the step has %d packs and RetiredSeqs %v, expected %v", len(call.Packs), call.RetiredSeqs, retiredSeqs)
	}
	for _, imported := range call.Packs {
		added := &layer.Pack{Ordinal: imported.Ordinal, Data: imported.Data, Index: imported.Index}
		if imported.FileBytes > 0 {
			added.DataExtent = &model.Extent{Node: model.NodeID(call.Seq)}
			if added.Data, err = io.ReadAll(openFiles()); err != nil {
				return err
			}
		}
		effect.AddedPacks = append(effect.AddedPacks, added)
	}
	next, err := current.Apply([]layer.Effect{effect})
	c.imports[call.Import.Repo], c.layers[next.GetSnapshot(call.Import.Repo)] = next, next
	return err
}

// modelIndex has no objects.
var modelIndex = func() []byte {
	index, err := pack.NewIndexBuilder(object.SHA1, 0, &spill.Space{MaxDiskBytes: 1 << 20}).Finish(pack.HeaderSize, nil)
	if err != nil {
		panic(err)
	}
	return index.Encode()
}()

// newModelPack returns an inline pack for form 0, a row extent for 1, and a file for 2.
func newModelPack(ordinal int64, seq uint64, form int) *layer.Pack {
	id := model.UploadID{Shard: 1, Index: seq}.NewExtentID(uint64(ordinal))
	if form == 0 {
		return &layer.Pack{Ordinal: ordinal, Index: modelIndex, Data: id[:]}
	}
	return &layer.Pack{Ordinal: ordinal, Index: modelIndex, DataExtent: &model.Extent{ID: id, Size: int64(len(id)), Repo: model.RepoID{byte(2 - form)}}}
}

func newModelEntry(number int, value byte) layer.RefEntry {
	id, _ := object.SHA1.ComputeID(object.TypeBlob, []byte{value})
	return layer.RefEntry{Ref: model.Ref{Name: fmt.Sprintf("refs/heads/%03d", number), ID: id}}
}

func drawNextVersion(t *rapid.T, current *layer.Layer) *layer.Layer {
	effect := layer.Effect{ID: current.EffectID + 2, ParentID: current.EffectID, Totals: layer.Totals{RefCount: int(current.Seq)}}
	for _, number := range rapid.SliceOfN(rapid.IntRange(0, 199), 0, 80).Draw(t, "refs") {
		entry := newModelEntry(number, byte(current.Seq))
		if kind := rapid.IntRange(0, 3).Draw(t, "kind"); kind > 1 {
			entry.Ref.ID, entry.HidesInherited = object.ID{}, kind == 2
		}
		effect.CopiedRefs = append(effect.CopiedRefs, entry)
	}
	start := rapid.Int64Range(-3, 40).Draw(t, "start")
	effect.RetiredPacks = layer.OrdinalRange{Start: start, End: start + rapid.Int64Range(0, 30).Draw(t, "count")}
	for ordinal := start; ordinal < effect.RetiredPacks.End; ordinal++ {
		if form := rapid.IntRange(0, 3).Draw(t, "form"); form < 3 {
			effect.AddedPacks = append(effect.AddedPacks, newModelPack(ordinal, current.Seq, form))
		}
	}
	next, err := current.Apply([]layer.Effect{effect})
	require.NoError(t, err)
	return next
}

// describeLayer returns the content of the packs, and the refs of a fork that has the layer above one with every ref.
func describeLayer(described *layer.Layer) (lines []string) {
	var inherited layer.Contents
	for number := range 200 {
		inherited.Refs = append(inherited.Refs, newModelEntry(number, 255))
	}
	for ref := range layer.InheritRefs([]*layer.Layer{layer.New(&inherited), described}).Iterate("") {
		lines = append(lines, fmt.Sprint(ref))
	}
	for _, stored := range described.Packs {
		content := stored.Data
		if len(content) == 0 {
			content = stored.DataExtent.ID[:]
		}
		lines = append(lines, fmt.Sprintf("%d %x", stored.Ordinal, content))
	}
	return append(lines, fmt.Sprint(described.Totals))
}

func (c *modelCluster) addRepository(name string, id model.RepoID, own *layer.Layer, ancestors ...model.LayerID) {
	c.records[name] = &model.Repository{Name: name, State: model.RepoState{ID: id, Seq: own.Seq, EffectID: own.EffectID, Lineage: model.Lineage{Ancestors: ancestors}}}
	c.layers[own.GetSnapshot(id)] = own
}

func discardLog(string, ...any) {}

// requireWholeRestore expects every repository of source, each with one layer. The packs of the model have no objects, so each ref is broken.
func requireWholeRestore(t require.TestingT, source *modelCluster, report *RestoreReport) {
	var expectedNames, failedNames []string
	for name, record := range source.records {
		for range layer.InheritRefs(nil).WithLayer(source.layers[listLayers(record)[0]]).Iterate("") {
			expectedNames = append(expectedNames, name)
			break
		}
	}
	for _, failure := range report.Failures {
		require.Contains(t, failure.Error, "it was restored, but cannot be cloned")
		failedNames = append(failedNames, failure.Name)
	}
	require.ElementsMatch(t, expectedNames, failedNames)
	require.EqualValues(t, len(source.records)-len(failedNames), report.RestoredCount)
	require.Zero(t, report.PresentCount)
}

func TestRestore_reproducesAnyVersionsOfALayer(t *testing.T) {
	prerequisite.SkipIfShort(t)
	ctx := t.Context()
	propertytest.Check(t, func(t *rapid.T) {
		source, target, store, parent := newModelCluster(), newModelCluster(), newMemoryStore(), model.NewRepoID(1)
		version := new(layer.Layer)
		for index := range rapid.IntRange(1, 6).Draw(t, "versions") {
			version = drawNextVersion(t, version)
			source.layers[version.GetSnapshot(parent)] = version
			if rapid.Bool().Draw(t, "isForked") {
				source.addRepository(fmt.Sprint("team/fork-", index), model.NewRepoID(1), new(layer.Layer), version.GetSnapshot(parent))
			}
			if rapid.Bool().Draw(t, "isCurrent") { // Otherwise the backup has read the parent before this version.
				source.addRepository("team/parent", parent, version)
			}
			if rapid.IntRange(0, 3).Draw(t, "backup") == 3 {
				_, err := Create(ctx, source, store, CreateOptions{Log: discardLog})
				require.NoError(t, err)
			}
		}
		summary, err := Create(ctx, source, store, CreateOptions{Log: discardLog})
		require.NoError(t, err)
		report, err := Restore(ctx, target, store, RestoreOptions{ID: summary.ID, Log: discardLog})
		require.NoError(t, err)
		requireWholeRestore(t, source, report)
		for name, expected := range source.records {
			restored := target.records[name]
			actual := target.layers[append(restored.State.Lineage.Ancestors, restored.Origin.Restored)[0]]
			require.Equal(t, describeLayer(source.layers[listLayers(expected)[0]]), describeLayer(actual))
			require.False(t, slices.ContainsFunc(actual.Packs, func(stored *layer.Pack) bool { return bytes.Equal(stored.Index, modelIndex) }), "an index has kept its key")
		}
	})
}
