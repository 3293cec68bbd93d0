package actor

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

const mainBranch = "refs/heads/main"

// testNode plays the node for hosts in this process, with real databases and extents.
type testNode struct {
	t         testing.TB
	directory string
	mux       *transport.Mux
	extents   *filestore.Store
	cache     *chunkcache.Cache
	// host is shared. exclusiveHost runs what that refuses.
	host, exclusiveHost *Host
	repositories        sync.Map // model.RepoID to *testRepository
	commitCount         int
	clusterVersion      model.ClusterVersion
	// creditsRefsAsBytes makes the records those of cluster version 3, whose CopiedBytes included the copied refs.
	creditsRefsAsBytes bool
	// mergedRows holds StageResponse.Rows by StageResponse.PendingPack.
	mergedRows map[string][]byte
	// interceptDerive, if set, sees each Derive request and may fail it.
	interceptDerive func(*actorapi.DeriveRequest) error
	// observeLayerRequest, if set, sees each GetLayer request.
	observeLayerRequest func(*actorapi.InheritRequest)
}

func newTestNode(t testing.TB) *testNode {
	n := &testNode{t: t, directory: t.TempDir(), mux: transport.NewMux(), clusterVersion: model.SupportedClusterVersion, mergedRows: map[string][]byte{}}
	cluster := &transporttest.Cluster{Replicas: []model.NodeID{1}}
	network := cluster.StartNetwork(t, 1)
	var err error
	n.extents, err = filestore.Open(filepath.Join(n.directory, "blobs"), network, cluster)
	require.NoError(t, err)
	t.Cleanup(n.extents.Close)
	n.cache, err = chunkcache.Open(chunkcache.Config{Directory: filepath.Join(n.directory, "cache"), Store: n.extents, Network: network, Nodes: cluster})
	require.NoError(t, err)
	t.Cleanup(n.cache.Close)
	n.cache.RegisterWorkerMethods(n.mux)

	actorapi.ReadEffects.Handle(n.mux, func(_ context.Context, request *actorapi.EffectsRequest) (*actorapi.EffectsResponse, error) {
		const maxEffectCount = 40
		found, _ := n.repositories.Load(request.Repo)
		r := found.(*testRepository)
		start := max(request.AfterSeq, r.checkpointSeq)
		return &actorapi.EffectsResponse{FirstSeq: start + 1, Effects: r.effects[start:max(start, min(request.UntilSeq, start+maxEffectCount))]}, nil
	})
	actorapi.ReadLoggedRows.Handle(n.mux, func(_ context.Context, request *actorapi.LoggedRowsRequest) (*actorapi.Payload, error) {
		return &actorapi.Payload{Data: n.getLoggedRows(request.Extent)}, nil
	})
	chunkcache.ReadRows.Handle(network.Mux(), n.readRows)
	actorapi.GetLayer.Handle(n.mux, func(_ context.Context, request *actorapi.InheritRequest) (*actorapi.InheritResponse, error) {
		if n.observeLayerRequest != nil {
			n.observeLayerRequest(request)
		}
		whole, err := tryCallHost(n, (*Host).ExportLayer, &request.LayerID)
		if err != nil {
			return nil, err
		}
		if size := int64(len(whole.Data)); request.MaxBytes > 0 && size > request.MaxBytes {
			return &actorapi.InheritResponse{OmittedBytes: size}, nil
		}
		return &actorapi.InheritResponse{Data: whole.Data}, nil
	})
	actorapi.Derive.Handle(n.mux, func(_ context.Context, request *actorapi.DeriveRequest) (*actorapi.DeriveResponse, error) {
		if n.interceptDerive != nil {
			if err := n.interceptDerive(request); err != nil {
				return nil, err
			}
		}
		return tryCallHost(n, (*Host).BuildDerived, request)
	})
	n.restartHosts()
	return n
}

// getLoggedRows returns nil for an extent that a checkpoint has stored.
func (n *testNode) getLoggedRows(extent model.Extent) []byte {
	found, _ := n.repositories.Load(extent.Repo)
	seq, position := extent.GetRowKey()
	if rows := found.(*testRepository).loggedRows[seq]; rows != nil {
		return rows[position]
	}
	return nil
}

func (n *testNode) readRows(_ context.Context, request *chunkcache.RowsRequest) (*chunkcache.RowsResponse, error) {
	if content := n.getLoggedRows(request.Extent); content != nil {
		return &chunkcache.RowsResponse{Data: content[request.Start:request.End]}, nil
	}
	data, err := repodb.ReadChunks(n.directory, request.Extent, request.Start, request.End)
	return &chunkcache.RowsResponse{Data: data}, err
}

func (n *testNode) restartHosts() {
	config := Config{
		DataDirectory: n.directory, SpillDirectory: n.directory, ExtentDirectories: n.cache.GetWriterDirectories(),
		Node: n.mux, WaitForOutput: func() {}, MaxResidentBytes: 32 << 20,
	}
	n.exclusiveHost = NewHost(config)
	config.Quota = budget.NewPool(func(int) {})
	n.host = NewHost(config)
}

func runCall[Q, R any](ctx context.Context, host *Host, method func(*Host, context.Context, *Q) (*R, error), request *Q) (response *R, err error) {
	err = host.RunCall(ctx, func(ctx context.Context) (err error) {
		response, err = method(host, ctx, request)
		return err
	})
	return response, err
}

func tryCallHost[Q, R any](n *testNode, method func(*Host, context.Context, *Q) (*R, error), request *Q) (*R, error) {
	response, err := runCall(n.t.Context(), n.host, method, request)
	if status.GetCode(err) == status.NeedsExclusive || isSizeError(err) {
		return runCall(n.t.Context(), n.exclusiveHost, method, request)
	}
	return response, err
}

func callHost[Q, R any](n *testNode, method func(*Host, context.Context, *Q) (*R, error), request *Q) *R {
	response, err := tryCallHost(n, method, request)
	require.NoError(n.t, err)
	return response
}

// newCommit returns a new commit of one new file, and a pack with its three objects.
func (n *testNode) newCommit(parents ...object.ID) (object.ID, []byte) {
	n.commitCount++
	var builder gittest.PackBuilder
	return builder.AddCommit(fmt.Append(nil, "content ", n.commitCount), parents...), builder.Encode()
}

// testRepository is the committed state of a repository, as its shard would keep it.
type testRepository struct {
	node                   *testNode
	state                  model.RepoState
	effects                [][]byte
	checkpointSeq          uint64
	pinnedSeqs             []uint64
	sizeBytes, copiedBytes int64
	garbageMark            *model.GarbageMark
	copiedTargets          *model.TargetList
	// loggedRows holds the row extents of the effects after checkpointSeq, by seq.
	loggedRows map[uint64][][]byte
}

func (n *testNode) createRepository() *testRepository {
	r := &testRepository{node: n, loggedRows: map[uint64][][]byte{}, state: model.RepoState{ID: model.NewRepoID(1), DefaultBranch: "main"}}
	n.repositories.Store(r.state.ID, r)
	return r
}

func (r *testRepository) fork() *testRepository {
	if len(r.state.Lineage.Ancestors) > actorapi.MaxAncestors {
		r.compact()
	}
	fork := r.node.createRepository()
	fork.state.Format, fork.state.Lineage = r.state.Format, r.state.Lineage
	if r.state.Seq > 0 {
		r.pinnedSeqs = append(r.pinnedSeqs, r.state.Seq)
		fork.state.Lineage.Ancestors = append(slices.Clip(r.state.Lineage.Ancestors), r.state.GetLayerID())
	}
	return fork
}

func (r *testRepository) forkAt(ref, commit string) *testRepository {
	return r.forkWith(actorapi.ForkPointRequest{Ref: ref, Commit: commit})
}

func (r *testRepository) forkWith(request actorapi.ForkPointRequest) *testRepository {
	fork := r.fork()
	request.Repo = fork.state
	point := callHost(r.node, (*Host).ResolveForkPoint, &request)
	fork.commitEffect(point.Effect, point.Change)
	fork.state.DefaultBranch = point.DefaultBranch
	return fork
}

func (r *testRepository) commitEffect(effect []byte, change model.Change) {
	r.effects = append(r.effects, effect)
	r.state.Seq, r.state.EffectID = r.state.Seq+1, change.EffectID
	if change.Collection != nil {
		r.state.Collected = model.CollectedVersions{Start: change.Collection.FirstSeq, End: r.state.Seq}
	}
	r.state.ForkPoint = cmp.Or(change.ForkPoint, r.state.ForkPoint)
	r.state.AdoptSettings(&change)
	r.sizeBytes, r.copiedBytes = change.SizeBytes, r.copiedBytes+change.CopiedBytes
	if r.node.creditsRefsAsBytes {
		r.copiedBytes += max(change.CopiedRefBytes, 0)
	}
	r.copiedTargets = model.MergeTargetLists(model.MaxCopiedTargets, r.copiedTargets, change.CopiedTargets)
	if change.Lineage != nil {
		r.state.Lineage = *change.Lineage
	}
}

func (r *testRepository) prepare(mutations ...actorapi.Mutation) *actorapi.PrepareResponse {
	return callHost(r.node, (*Host).Prepare, &actorapi.PrepareRequest{Repo: r.state, Mutations: mutations, ClusterVersion: r.node.clusterVersion})
}

// push prepares mutations as one batch and commits the effect.
func (r *testRepository) push(mutations ...actorapi.Mutation) *actorapi.PrepareResponse {
	response := r.prepare(mutations...)
	if response.Effect != nil {
		r.commitEffect(response.Effect, response.Change)
	}
	for _, index := range response.RowMutations {
		r.loggedRows[r.state.Seq] = append(r.loggedRows[r.state.Seq], slices.Concat(mutations[index].Pack, r.node.mergedRows[string(mutations[index].PendingPack)]))
	}
	return response
}

func newMutation(data []byte, updates ...model.RefUpdate) actorapi.Mutation {
	return actorapi.Mutation{Pack: data, Updates: updates}
}

// pushCommit advances or creates a ref by one new commit.
func (r *testRepository) pushCommit(name string) object.ID {
	current, _ := r.openView().Refs.Find(name)
	id, data := r.node.newCommit(current.ID)
	require.Zero(r.node.t, r.push(newMutation(data, model.RefUpdate{Name: name, Old: current.ID, New: id})).Results[0])
	return id
}

func (r *testRepository) newStageRequest() *actorapi.StageRequest {
	r.node.commitCount++
	return &actorapi.StageRequest{
		Repo: r.state, Stage: model.UploadID{Shard: 1, Index: uint64(r.node.commitCount)}, ClusterVersion: r.node.clusterVersion,
		SizeBytes: r.sizeBytes, CopiedBytes: r.copiedBytes,
	}
}

func (r *testRepository) ingest(data []byte) *actorapi.StageResponse {
	return r.ingestForMerge(data, nil)
}

// ingestForMerge also stages the reduced pack of landing, unless that is nil.
func (r *testRepository) ingestForMerge(data []byte, landing *actorapi.Mutation) *actorapi.StageResponse {
	t, request := r.node.t, r.newStageRequest()
	request.Merge = landing
	spool, err := r.node.extents.CreateSpool()
	require.NoError(t, err)
	defer spool.Remove()
	_, err = spool.Write(data)
	spool.Finish(err)
	require.NoError(t, r.node.extents.Pull(t.Context(), request.Stage.NewExtentID(0), spool.Extent()))
	return callHost(r.node, (*Host).Ingest, request)
}

func (r *testRepository) pushLarge(data []byte, updates ...model.RefUpdate) *actorapi.PrepareResponse {
	return r.push(actorapi.Mutation{PendingPack: r.ingest(data).PendingPack, Updates: updates})
}

func (r *testRepository) stageCompaction() actorapi.Mutation {
	return r.stageRequest(r.newStageRequest())
}

func (r *testRepository) stageRequest(request *actorapi.StageRequest) actorapi.Mutation {
	response := callHost(r.node, (*Host).Compact, request)
	r.node.mergedRows[string(response.PendingPack)] = response.Rows
	return actorapi.Mutation{PendingPack: response.PendingPack}
}

func (r *testRepository) compact() *actorapi.PrepareResponse { return r.push(r.stageCompaction()) }

func (r *testRepository) checkpoint() {
	var rowIndexes []actorapi.SeqIndex
	for seq := range r.loggedRows {
		rowIndexes = append(rowIndexes, actorapi.SeqIndex{Seq: seq})
	}
	callHost(r.node, (*Host).Checkpoint, &actorapi.CheckpointRequest{
		Repo: r.state.ID, FirstSeq: r.checkpointSeq + 1, Effects: r.effects[r.checkpointSeq:], RowIndexes: rowIndexes, PinnedSeqs: r.pinnedSeqs,
		GarbageMark: r.garbageMark, ClusterVersion: r.node.clusterVersion,
	})
	r.checkpointSeq = r.state.Seq
	clear(r.loggedRows)
}

func (r *testRepository) openView() *View { return callHost(r.node, (*Host).OpenView, new(r.state)) }

func collectRefs(view *View) map[string]object.ID {
	refs := make(map[string]object.ID)
	for ref := range view.Refs.Iterate("") {
		refs[ref.Name] = ref.ID
	}
	return refs
}

func hasObject(view *View, id object.ID) bool {
	_, found, _ := visibility.NewChecker(context.Background(), view.Store).Find(id)
	return found
}
