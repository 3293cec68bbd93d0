package actor

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
)

type generatedObject struct {
	objectType object.Type
	content    []byte
	links      []object.ID
	// base is a blob that this one extends, or zero.
	base object.ID
}

// sharingGraph generates histories that share blobs, trees and delta bases across unrelated commits.
type sharingGraph struct {
	random  *rand.Rand
	objects map[object.ID]*generatedObject
	byType  map[object.Type][]object.ID
	// pointerIndexes maps LFS pointers to their objects. It is nil in a history without LFS. time is in seconds.
	pointerIndexes map[object.ID]int
	time           uint32
}

func (g *sharingGraph) addObject(added *generatedObject) object.ID {
	id := gittest.ComputeID(added.objectType, added.content)
	if g.objects[id] == nil {
		g.objects[id], g.byType[added.objectType] = added, append(g.byType[added.objectType], id)
	}
	return id
}

// pickRecent returns, once in interval calls, one of the newest objects of objectType.
func (g *sharingGraph) pickRecent(objectType object.Type, interval int) (id object.ID, found bool) {
	ids := g.byType[objectType]
	if len(ids) == 0 || g.random.IntN(interval) > 0 {
		return id, false
	}
	return ids[len(ids)-1-g.random.IntN(min(len(ids), 12))], true
}

func (g *sharingGraph) generateBlob() object.ID {
	if id, found := g.pickRecent(object.TypeBlob, 4); found {
		return id
	}
	if pointer := g.generatePointer(); pointer != nil {
		return g.addObject(pointer)
	}
	blob := &generatedObject{objectType: object.TypeBlob}
	if base, found := g.pickRecent(object.TypeBlob, 2); found {
		blob.base, blob.content = base, slices.Clone(g.objects[base].content)
	}
	blob.content = fmt.Appendln(blob.content, len(g.objects))
	return g.addObject(blob)
}

func (g *sharingGraph) generateTree(depth int) object.ID {
	if id, found := g.pickRecent(object.TypeTree, 4); found {
		return id
	}
	tree := &generatedObject{objectType: object.TypeTree, links: []object.ID{g.generateBlob()}}
	tree.content = append([]byte("100644 a\x00"), tree.links[0].Bytes()...)
	if depth > 0 {
		tree.links = append(tree.links, g.generateTree(depth-1))
		tree.content = slices.Concat(tree.content, []byte("40000 b\x00"), tree.links[1].Bytes())
	}
	return g.addObject(tree)
}

func (g *sharingGraph) generateCommit(parents ...object.ID) object.ID {
	commit := &generatedObject{objectType: object.TypeCommit, links: append([]object.ID{g.generateTree(1)}, slices.Compact(parents)...)}
	commit.content = fmt.Appendf(nil, "tree %s\n", commit.links[0])
	for _, parent := range commit.links[1:] {
		commit.content = fmt.Appendf(commit.content, "parent %s\n", parent)
	}
	commit.content = fmt.Appendf(commit.content, "author A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\n\n%d\n", len(g.objects))
	return g.addObject(commit)
}

// generateTarget returns a new value of a ref at old.
func (g *sharingGraph) generateTarget(old object.ID, isTag bool) object.ID {
	if id, found := g.pickRecent(object.TypeCommit, 8); found {
		return id
	}
	if target, found := g.pickRecent(object.Type(1+g.random.IntN(4)), 1); found && isTag {
		if g.random.IntN(4) == 0 {
			return target
		}
		content := fmt.Appendf(nil, "object %s\ntype %s\ntag t\ntagger A <a@b> 1 +0000\n\n%d\n", target, g.objects[target].objectType, len(g.objects))
		return g.addObject(&generatedObject{objectType: object.TypeTag, content: content, links: []object.ID{target}})
	}
	var parents []object.ID
	if !old.IsZero() && !isTag && g.random.IntN(3) > 0 {
		parents = append(parents, old)
	}
	if other, found := g.pickRecent(object.TypeCommit, 3); found {
		parents = append(parents, other)
	}
	return g.generateCommit(parents...)
}

// listReachable returns, in a fixed order, what roots reach without passing through excluded.
func (g *sharingGraph) listReachable(excluded idSet, roots ...object.ID) (ids []object.ID) {
	visited := idSet{}
	for queue := slices.Clone(roots); len(queue) > 0; queue = queue[1:] {
		if id := queue[0]; !id.IsZero() && !visited[id] && !excluded[id] {
			visited[id], ids, queue = true, append(ids, id), append(queue, g.objects[id].links...)
		}
	}
	return ids
}

func convertToSet(ids []object.ID) idSet {
	set := idSet{}
	for _, id := range ids {
		set[id] = true
	}
	return set
}

// collectedRepository is a repository with what it must and may have.
type collectedRepository struct {
	*testRepository
	graph  *sharingGraph
	parent *collectedRepository
	refs   map[string]object.ID
	// visible is what the last check found, with the objects pushed since.
	visible idSet
	// retained has every object that was reachable at markSeq or later.
	markSeq  uint64
	retained idSet
	lfs      lfsState
	// pinned has the versions that forks or marks have pinned.
	pinned map[uint64]pinnedVersion
}

type pinnedVersion struct {
	lineage model.Lineage
	visible idSet
}

func (r *collectedRepository) recordPin() {
	if r.pinned == nil {
		r.pinned = map[uint64]pinnedVersion{}
	}
	r.pinned[r.state.Seq] = pinnedVersion{r.state.Lineage, maps.Clone(r.visible)}
}

// dropCollectedPins follows each collection. The catalog keeps a pinned version in Collected, so no later collection has to find it.
func (r *collectedRepository) dropCollectedPins() {
	for seq, version := range r.pinned {
		if r.state.Collected.Contains(seq) {
			clear(version.visible)
		}
	}
}

// requireCollectedVersions fails if a pinned version before firstSeq has an object of previous that is no longer visible.
func (r *collectedRepository) requireCollectedVersions(t *testing.T, previous idSet, firstSeq uint64) {
	for _, seq := range r.pinnedSeqs {
		for id := range r.pinned[seq].visible {
			require.False(t, seq < firstSeq && previous[id] && !r.visible[id], "seq %d has the collected object %s, but FirstSeq is %d", seq, id, firstSeq)
		}
	}
}

func (r *collectedRepository) listReachable() idSet {
	return convertToSet(r.graph.listReachable(nil, slices.Collect(maps.Values(r.refs))...))
}

// generatedPush is a random update, whose pack has the objects sent.
type generatedPush struct {
	mutation actorapi.Mutation
	sent     []object.ID
}

// generatePush omits from the pack whatever is visible now, garbage included.
func (r *collectedRepository) generatePush() generatedPush {
	g := r.graph
	isTag := g.random.IntN(4) == 0
	update := model.RefUpdate{Name: fmt.Sprint(map[bool]string{false: "refs/heads/", true: "refs/tags/"}[isTag], g.random.IntN(3))}
	update.Old = r.refs[update.Name]
	if update.Old.IsZero() || update.Name == protocol.BranchPrefix+r.state.DefaultBranch || g.random.IntN(4) > 0 {
		update.New = g.generateTarget(update.Old, isTag)
	}
	omitted := r.visible
	if g.random.IntN(3) == 0 {
		omitted = r.listReachable()
	}
	var builder gittest.PackBuilder
	sent := g.listReachable(omitted, update.New)
	for _, id := range sent {
		if sentObject := g.objects[id]; r.visible[sentObject.base] && !slices.Contains(sent, sentObject.base) {
			baseSize := len(g.objects[sentObject.base].content)
			builder.AddRefDelta(sentObject.base, gittest.EncodeDelta(baseSize, 1, string(sentObject.content[baseSize:])))
		} else {
			builder.AddObject(sentObject.objectType, sentObject.content)
		}
	}
	return generatedPush{newMutation(builder.Encode(), update), sent}
}

func (r *collectedRepository) recordAcceptedPush(push generatedPush) {
	update := push.mutation.Updates[0]
	r.refs[update.Name] = update.New
	if update.New.IsZero() {
		delete(r.refs, update.Name)
	}
	maps.Copy(r.visible, convertToSet(push.sent))
	maps.Copy(r.retained, convertToSet(r.graph.listReachable(nil, update.New)))
}

// preparePush returns a function that commits a random push.
func (r *collectedRepository) preparePush(isLarge bool) (commit func() (rejection string)) {
	push := r.generatePush()
	mutation := push.mutation
	if isLarge && len(push.sent) > 0 {
		mutation = actorapi.Mutation{PendingPack: r.ingest(mutation.Pack).PendingPack, Updates: mutation.Updates}
	}
	return func() string {
		if result := r.push(mutation).Results[0]; !isFullyAccepted(result) {
			return fmt.Sprint(result)
		}
		r.recordAcceptedPush(push)
		return ""
	}
}

// prepareBatchPack validates random pushes, which may race, and returns a function that tries to commit their batch pack.
func (r *collectedRepository) prepareBatchPack(counts map[string]int) (commit func() (isStored bool)) {
	var pushes []generatedPush
	var mutations []actorapi.Mutation
	for range 3 {
		pushes = append(pushes, r.generatePush())
		mutations = append(mutations, pushes[len(pushes)-1].mutation)
	}
	staged := r.ingestBatch(mutations...)
	return func() bool {
		if staged.PendingPack == nil {
			return false
		}
		isRefused := r.commitBatchPack(staged, mutations...).RefusesBatchPack
		if counts[fmt.Sprint("batch pack refused ", isRefused)]++; !isRefused {
			for _, index := range staged.IncludedPushes {
				r.recordAcceptedPush(pushes[index])
			}
		}
		return !isRefused
	}
}

func (r *testRepository) stageCollection(request actorapi.CollectionRequest) actorapi.Mutation {
	stage := r.newStageRequest()
	stage.Collection = &request
	return r.stageRequest(stage)
}

// check requires that no object has appeared, that the visible ones are intact and closed under
// their links, and that a clone selects exactly the history of the branches.
func (r *collectedRepository) check(t *testing.T) {
	view := r.openView()
	defer view.Release()
	require.Equal(t, r.refs, collectRefs(view))
	ids := slices.Collect(maps.Keys(r.graph.objects))
	hidden, err := view.Visibility.SelectHidden(ids)
	require.NoError(t, err)
	visible, uncached := idSet{}, odb.NewStore(r.state.Format, odb.NewCache(0, r.node.directory), view.Store.ListPacks())
	for _, id := range ids {
		if location, found := view.Store.Find(id); found && !hidden.Contains(location) {
			require.True(t, r.visible[id], "%s has become visible", id)
			content, err := uncached.Read(location)
			require.NoError(t, err)
			require.Equal(t, r.graph.objects[id].content, content)
			visible[id] = true
		}
	}
	r.visible = visible
	r.checkLFSObjects(t, view)
	for _, id := range r.graph.listReachable(nil, slices.Concat(slices.Collect(maps.Keys(visible)), slices.Collect(maps.Keys(r.retained)))...) {
		require.True(t, visible[id], "%s %s is missing", r.graph.objects[id].objectType, id)
	}
	var tips []object.ID
	var history revwalk.Range
	for ref := range view.Refs.Iterate(protocol.BranchPrefix) {
		location, _ := view.Store.Find(ref.ID)
		tips, history.Include = append(tips, ref.ID), append(history.Include, location)
	}
	var clone revwalk.Selection
	require.NoError(t, revwalk.NewWalker(view.Store, revwalk.NewContextMonitor(t.Context())).SelectRange(&clone, &history, protocol.Filter{}))
	require.Equal(t, len(r.graph.listReachable(nil, tips...)), clone.Objects.Len())
	for packIndex, stored := range view.Store.ListPacks()[view.InheritedPackCount:] {
		for position := range stored.Index.Len() { // A later collection may keep a copy that is not the oldest.
			location := odb.Location{Pack: view.InheritedPackCount + packIndex, Position: position}
			if view.Store.GetLFSTag(location) != 0 {
				continue
			}
			content, err := uncached.Read(location)
			require.NoError(t, err)
			require.Equal(t, view.Store.GetID(location), gittest.ComputeID(view.Store.GetType(location), content))
		}
	}
}

func (r *collectedRepository) moveMark() {
	r.markSeq, r.retained = r.state.Seq, r.listReachable()
	r.recordPin()
	if !slices.Contains(r.pinnedSeqs, r.markSeq) && r.markSeq > 0 {
		r.pinnedSeqs = append(r.pinnedSeqs, r.markSeq)
	}
}

// collectBesidePushes runs a collection, during and around which pushes are validated and committed.
func (r *collectedRepository) collectBesidePushes(t *testing.T, counts map[string]int) {
	random := r.graph.random
	request := actorapi.CollectionRequest{
		IsImmediate: random.IntN(2) == 0, MarkSeq: r.markSeq, PinnedSeqs: r.pinnedSeqs, Time: int64(r.graph.time) * 1000,
		DependentCounts: []int{1, 2}[:min(len(r.state.Lineage.Ancestors), random.IntN(3))],
	}
	for _, seq := range r.pinnedSeqs {
		request.PinnedVersions = append(request.PinnedVersions, actorapi.PinnedVersion{Seq: seq, Lineage: new(r.pinned[seq].lineage)})
	}
	commitLatePush, commitLateBatchPack := r.preparePush(true), r.prepareBatchPack(counts)
	collection, pushCount := r.stageCollection(request), random.IntN(5)/2
	earlierProtections := maps.Clone(r.lfs.protectedUntil)
	if request.IsImmediate {
		clear(r.lfs.protectedUntil)
	}
	for range pushCount {
		r.writeLFSObjects(t)
		// The assertions below accept more if pushCount is above 0, so each iteration must commit a push.
		if random.IntN(3) > 0 || !r.prepareBatchPack(counts)() {
			require.Empty(t, r.preparePush(random.IntN(4) == 0)())
		}
	}
	previous, prepared := maps.Clone(r.visible), r.push(collection)
	isApplied := prepared.Effect != nil
	require.True(t, isApplied || pushCount > 0 || collection.PendingPack == nil)
	if request.IsImmediate && isApplied {
		r.retained = r.listReachable()
	} else if collection.PendingPack != nil {
		for index, until := range earlierProtections {
			r.lfs.protectedUntil[index] = max(r.lfs.protectedUntil[index], until)
		}
	}
	r.check(t)
	if request.IsImmediate && pushCount == 0 {
		require.Equal(t, r.listReachable(), r.visible)
		require.Equal(t, r.selectRequiredLFSObjects(), r.lfs.visible)
	}
	if isApplied {
		r.requireCollectedVersions(t, previous, prepared.Change.Collection.FirstSeq)
		r.dropCollectedPins()
		counts[fmt.Sprint("immediate ", request.IsImmediate)]++
		r.moveMark()
	} else if collection.PendingPack != nil {
		counts["outdated"]++
	}
	if commitLatePush() != "" {
		require.True(t, isApplied || pushCount > 0)
		counts["late push rejected"]++
	}
	commitLateBatchPack()
	r.check(t)
}

// updateFromParent tries to fast-forward a branch to a new commit of the parent, which changes the lineage.
func (r *collectedRepository) updateFromParent(t *testing.T, counts map[string]int) {
	require.Empty(t, r.parent.preparePush(false)())
	for index := range 3 {
		name := fmt.Sprint(protocol.BranchPrefix, index)
		source := r.parent.refs[name]
		if source.IsZero() || r.visible[source] || len(r.parent.state.Lineage.Ancestors) > actorapi.MaxAncestors {
			continue
		}
		mutation := newMutation(nil, model.RefUpdate{Name: fmt.Sprint(protocol.LandingPrefix, index), New: source})
		mutation.Landing = &model.LandingOptions{Strategy: model.StrategyFastForward, ParentRef: name}
		mutation.Parent = &actorapi.ParentVersion{Lineage: r.parent.fork().state.Lineage}
		if r.push(mutation).Effect != nil {
			added := convertToSet(r.graph.listReachable(nil, source))
			r.refs[name] = source
			maps.Copy(r.visible, added)
			maps.Copy(r.retained, added)
			maps.Copy(r.lfs.visible, r.graph.selectLinked(r.parent.lfs.visible, added))
			counts["updated from the parent"]++
		}
	}
}

func (r *collectedRepository) forkRandomly(t *testing.T, counts map[string]int) *collectedRepository {
	random := r.graph.random
	if len(r.state.Lineage.Ancestors) > actorapi.MaxAncestors {
		stage := r.newStageRequest()
		stage.CollectsAncestors = random.IntN(3) > 0
		counts[fmt.Sprint("flattening collects ", r.push(r.stageRequest(stage)).Change.Collection != nil)]++
		require.LessOrEqual(t, len(r.state.Lineage.Ancestors), actorapi.MaxAncestors)
		r.dropCollectedPins()
		r.check(t)
		r.moveMark()
	}
	r.recordPin()
	fork := &collectedRepository{graph: r.graph, parent: r, refs: maps.Clone(r.refs), visible: maps.Clone(r.visible)}
	if name := fmt.Sprint("refs/heads/", random.IntN(12)); !r.refs[name].IsZero() && r.canRestrictTo(t, r.refs[name], counts) {
		fork.testRepository = r.forkWith(actorapi.ForkPointRequest{Ref: name, KeepsTags: random.IntN(2) == 0})
		fork.refs = collectRefs(fork.openView())
		fork.visible = fork.listReachable()
		r.inheritLFSObjects(fork, true)
	} else if head := r.refs[fmt.Sprint("refs/heads/", random.IntN(12))]; !head.IsZero() && r.canRestrictToBranches(t, counts) {
		maps.DeleteFunc(fork.refs, func(name string, id object.ID) bool { return !strings.HasPrefix(name, "refs/heads/") || id[0]%4 == 0 })
		fork.refs[mainBranch] = head
		fork.testRepository, fork.visible = r.forkWithRefs(fork.refs), fork.listReachable()
		counts[fmt.Sprint("forked with further roots ", fork.state.Lineage.TagList != nil)]++
		r.inheritLFSObjects(fork, true)
	} else {
		fork.testRepository = r.fork()
		r.inheritLFSObjects(fork, false)
	}
	r.pinnedSeqs = slices.Compact(r.pinnedSeqs)
	fork.retained = fork.listReachable()
	return fork
}

func runCollectionModel(t *testing.T, seed uint64, pointerIndexes map[object.ID]int, counts map[string]int) {
	random, node := rand.New(rand.NewPCG(seed, 0)), newTestNode(t)
	graph := &sharingGraph{random: random, objects: map[object.ID]*generatedObject{}, byType: map[object.Type][]object.ID{}, pointerIndexes: pointerIndexes}
	chain := []*collectedRepository{{testRepository: node.createRepository(), graph: graph, refs: map[string]object.ID{}, visible: idSet{}, retained: idSet{}}}
	chain[0].lfs = lfsState{visible: map[int]bool{}, protectedUntil: map[int]uint32{}}
	for range 400 {
		r := chain[max(0, len(chain)-1-random.IntN(5)/4)]
		r.writeLFSObjects(t)
		switch choice := random.IntN(40); {
		case choice == 0:
			r.checkpoint()
			node.restartHosts()
		case choice < 3:
			r.moveMark()
		case choice < 3+[]int{1, 8}[seed%2]:
			r.collectBesidePushes(t, counts)
		case choice > 28 && choice <= 32 && r.parent != nil:
			r.updateFromParent(t, counts)
		case choice > 32:
			chain = append(chain, r.forkRandomly(t, counts))
		case choice > 24 && choice <= 28:
			commit := r.prepareBatchPack(counts)
			if random.IntN(2) == 0 {
				require.Empty(t, r.preparePush(false)())
			}
			commit()
		default:
			require.Empty(t, r.preparePush(false)())
		}
	}
	for _, r := range chain {
		expected := maps.Clone(r.visible)
		r.check(t)
		require.Equal(t, expected, r.visible, "the collection of another repository has removed objects")
	}
}

var collectionSeedCount = flag.Uint64("collection-seeds", 8, "histories of TestHost_collectionsMatchModel")

func TestHost_collectionsMatchModel(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	counts := map[string]int{}
	for seed := range *collectionSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runCollectionModel(t, seed, nil, counts) })
	}
	require.Len(t, counts, 11, "the cases that occurred")
	t.Log(counts)
}
