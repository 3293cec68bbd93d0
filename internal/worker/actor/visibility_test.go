package actor

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
)

type idSet map[object.ID]bool

// objectGraph generates objects from few names and contents, so that histories often repeat one another's objects.
type objectGraph struct {
	random  *rand.Rand
	objects map[object.ID]gittest.Object
	links   map[object.ID][]object.ID
	// ids lists objects in order of creation.
	ids []object.ID
}

func newObjectGraph(seed uint64) *objectGraph {
	return &objectGraph{random: rand.New(rand.NewPCG(seed, 0)), objects: map[object.ID]gittest.Object{}, links: map[object.ID][]object.ID{}}
}

func (g *objectGraph) addObject(objectType object.Type, content []byte, links ...object.ID) object.ID {
	id := gittest.ComputeID(objectType, content)
	if _, exists := g.objects[id]; !exists {
		g.objects[id], g.links[id], g.ids = gittest.Object{ID: id, Type: objectType, Content: content}, links, append(g.ids, id)
	}
	return id
}

// editTree returns base, or an empty tree for the zero id, with one changed path. Every tree has the entries a, b and c.
func (g *objectGraph) editTree(base object.ID, depth int) object.ID {
	entries := slices.Clone(g.links[base])
	for len(entries) < 3 {
		entries = append(entries, g.addObject(object.TypeBlob, nil))
	}
	index := g.random.IntN(len(entries))
	if isTree := g.objects[entries[index]].Type == object.TypeTree; depth > 0 && (isTree || g.random.IntN(2) == 0) {
		entries[index] = g.editTree(entries[index], depth-1)
	} else {
		entries[index] = g.addObject(object.TypeBlob, fmt.Append(nil, g.random.IntN(40+len(g.ids)/8)))
	}
	var content []byte
	for index, entry := range entries {
		mode := map[object.Type]string{object.TypeBlob: "100644", object.TypeTree: "40000"}[g.objects[entry].Type]
		content = append(fmt.Appendf(content, "%s %c\x00", mode, 'a'+index), entry.Bytes()...)
	}
	return g.addObject(object.TypeTree, content, entries...)
}

// chooseObject returns a random object of a type, among those of candidates unless that is nil, or else the zero id.
func (g *objectGraph) chooseObject(objectType object.Type, candidates idSet) object.ID {
	matches := slices.DeleteFunc(slices.Clone(g.ids), func(id object.ID) bool {
		return g.objects[id].Type != objectType || candidates != nil && !candidates[id]
	})
	if len(matches) == 0 {
		return object.ID{}
	}
	return matches[g.random.IntN(len(matches))]
}

// addCommit edits the tree of the first parent, or sometimes restores any earlier tree. It skips zero parents.
func (g *objectGraph) addCommit(parents ...object.ID) object.ID {
	parents = slices.Compact(slices.DeleteFunc(parents, object.ID.IsZero))
	var tree object.ID
	if len(parents) > 0 {
		tree = g.links[parents[0]][0]
	}
	if tree.IsZero() || g.random.IntN(8) > 0 {
		tree = g.editTree(tree, 2)
	} else {
		tree = g.chooseObject(object.TypeTree, nil)
	}
	content := fmt.Appendf(nil, "tree %s\n", tree)
	for _, parent := range parents {
		content = fmt.Appendf(content, "parent %s\n", parent)
	}
	content = fmt.Appendf(content, "author %[1]s\ncommitter %[1]s\n\nCommit %d\n", testSignature, len(g.ids))
	return g.addObject(object.TypeCommit, content, append([]object.ID{tree}, parents...)...)
}

const testSignature = "Test <test@example.com> 1700000000 +0000"

func (g *objectGraph) addTag(target object.ID) object.ID {
	content := fmt.Appendf(nil, "object %s\ntype %s\ntag v%d\ntagger %s\n\nRelease\n", target, g.objects[target].Type, len(g.ids), testSignature)
	return g.addObject(object.TypeTag, content, target)
}

func (g *objectGraph) peel(id object.ID) object.ID {
	for g.objects[id].Type == object.TypeTag {
		id = g.links[id][0]
	}
	return id
}

// addReachable is the plain walk that defines visibility.
func (g *objectGraph) addReachable(reachable idSet, id object.ID) idSet {
	if !reachable[id] {
		reachable[id] = true
		for _, link := range g.links[id] {
			g.addReachable(reachable, link)
		}
	}
	return reachable
}

// encodePush returns a pack of what tip reaches and isKnown does not, and the objects outside it that it depends on.
// Some blobs are deltas on a blob for which isKnown is true.
func (g *objectGraph) encodePush(tip object.ID, isKnown func(object.ID) bool) (data []byte, dependencies idSet) {
	var builder gittest.PackBuilder
	packed, dependencies := idSet{}, idSet{}
	var addObject func(object.ID)
	addObject = func(id object.ID) {
		if packed[id] || dependencies[id] {
			return
		}
		if isKnown(id) {
			dependencies[id] = true
			return
		}
		packed[id] = true
		added := g.objects[id]
		prefix := gittest.NewBlob(added.Content[:max(len(added.Content)-1, 0)])
		if _, exists := g.objects[prefix.ID]; added.Type == object.TypeBlob && len(prefix.Content) > 0 && exists && !packed[prefix.ID] && isKnown(prefix.ID) {
			dependencies[prefix.ID] = true
			builder.AddRefDelta(prefix.ID, gittest.EncodeDelta(len(prefix.Content), 1, string(added.Content[len(prefix.Content):])))
		} else {
			builder.AddObject(added.Type, added.Content)
		}
		for _, link := range g.links[id] {
			addObject(link)
		}
	}
	addObject(tip)
	return builder.Encode(), dependencies
}

// visibleRepository pairs a repository with its refs and the objects that its clients may name.
type visibleRepository struct {
	*testRepository
	graph   *objectGraph
	refs    map[string]object.ID
	visible idSet
}

// pushRef pushes tip. The push must be accepted exactly if every object that it omits is visible.
func (r *visibleRepository) pushRef(name string, tip object.ID, isKnown func(object.ID) bool) {
	data, dependencies := r.graph.encodePush(tip, isKnown)
	update := model.RefUpdate{Name: name, Old: r.refs[name], New: tip}
	mutation := newMutation(data, update)
	if r.graph.random.IntN(8) == 0 {
		mutation = actorapi.Mutation{PendingPack: r.ingest(data).PendingPack, Updates: mutation.Updates}
	}
	result, isComplete := r.push(mutation).Results[0], true
	for id := range dependencies {
		isComplete = isComplete && r.visible[id]
	}
	if !isComplete {
		require.Contains(r.node.t, fmt.Sprint(result), "missing necessary objects")
		return
	}
	require.Zero(r.node.t, result)
	r.refs[name] = tip
	r.graph.addReachable(r.visible, tip)
}

func (r *visibleRepository) pushRandomly() {
	g := r.graph
	name, tip := mainBranch, r.refs[mainBranch]
	switch g.random.IntN(8) {
	case 0: // The history may be hidden, or in another repository.
		name, tip = "refs/heads/other", g.chooseObject(object.TypeCommit, nil)
	case 1:
		tip = g.addCommit(tip, g.chooseObject(object.TypeCommit, nil))
	case 2, 3:
		name, tip = fmt.Sprint("refs/tags/", g.random.IntN(6)), g.chooseObject([]object.Type{object.TypeCommit, object.TypeCommit, object.TypeTree}[g.random.IntN(3)], r.visible)
		for range g.random.IntN(3) {
			tip = g.addTag(tip)
		}
	default:
		for range 1 + g.random.IntN(3) {
			tip = g.addCommit(tip)
		}
	}
	// Each push repeats some visible objects. Some omit one that is not visible.
	omitted, salt := g.chooseObject([]object.Type{object.TypeCommit, object.TypeTree, object.TypeBlob}[g.random.IntN(3)], g.addReachable(idSet{}, tip)), byte(g.random.Uint32())
	r.pushRef(name, tip, func(id object.ID) bool { return r.visible[id] && (id[0]^salt)%8 != 0 || id == omitted })
}

// forkRandomly returns a whole fork, one with several refs, or one at a visible commit or a tag, with or without tags.
func (r *visibleRepository) forkRandomly(restrictionInterval int) *visibleRepository {
	g := r.graph
	if g.random.IntN(restrictionInterval) > 0 {
		return &visibleRepository{r.fork(), g, maps.Clone(r.refs), maps.Clone(r.visible)}
	}
	if g.random.IntN(3) == 0 {
		refs, visible := map[string]object.ID{}, idSet{}
		for _, name := range []string{mainBranch, "refs/heads/other", "refs/tags/0", "refs/workspaces/a"} {
			refs[name] = g.chooseObject(object.TypeCommit, r.visible)
			g.addReachable(visible, refs[name])
		}
		return &visibleRepository{r.forkWithRefs(refs), g, refs, visible}
	}
	root := g.chooseObject(object.TypeCommit, r.visible)
	request := actorapi.ForkPointRequest{Commit: root.String(), KeepsTags: g.random.IntN(2) == 0}
	refs := map[string]object.ID{mainBranch: root}
	if name := fmt.Sprint("refs/tags/", g.random.IntN(12)); g.objects[g.peel(r.refs[name])].Type == object.TypeCommit {
		root, request.Ref, request.Commit = r.refs[name], name, ""
		refs = map[string]object.ID{name: root, mainBranch: g.peel(root)}
	}
	fork := &visibleRepository{r.forkWith(request), g, refs, g.addReachable(idSet{}, root)}
	for name, id := range r.refs {
		if target := g.peel(id); request.KeepsTags && strings.HasPrefix(name, "refs/tags/") && g.objects[target].Type == object.TypeCommit && fork.visible[target] {
			fork.refs[name] = id
			g.addReachable(fork.visible, id)
		}
	}
	return fork
}

// requireVisibility compares each way to ask about an object with the plain walk.
func (r *visibleRepository) requireVisibility() {
	t, view := r.node.t, r.openView()
	require.Equal(t, r.refs, collectRefs(view))
	checker := visibility.NewChecker(t.Context(), view.Store)
	exact, err := checker.HideObjects()
	require.NoError(t, err)
	for _, id := range r.graph.ids {
		_, isFound, err := checker.Find(id)
		require.NoError(t, err)
		_, content, err := exact.ReadObject(id)
		if expected := r.visible[id]; isFound != expected || (err == nil) != expected || expected && !slices.Equal(content, r.graph.objects[id].Content) {
			t.Fatalf("%s %s is expected to be visible: %t, is found: %t, read error: %v", r.graph.objects[id].Type, id, expected, isFound, err)
		}
	}
}

// requireFetches checks that a want is served exactly if it is visible, and that a hidden have is not acknowledged.
func (r *visibleRepository) requireFetches() {
	g := r.graph
	for range 8 {
		want, have := g.ids[g.random.IntN(len(g.ids))], g.chooseObject(object.TypeCommit, nil)
		body := append(pktline.AppendLine(nil, "command=fetch"), pktline.DelimiterPacket...)
		request := &actorapi.FetchRequest{Repo: r.state, ProtocolV2: true}
		request.Body = pktline.AppendFlush(pktline.AppendLine(pktline.AppendLine(slices.Clone(body), "want ", want.String()), "have ", have.String()))
		prefix := string(callHost(r.node, (*Host).Fetch, request).Prefix)
		require.Equal(r.node.t, !r.visible[want], strings.Contains(prefix, "not our ref"), prefix)
		require.Equal(r.node.t, r.visible[want] && r.visible[have], strings.Contains(prefix, "ACK "), prefix)
		if r.visible[want] {
			request.Body = pktline.AppendFlush(pktline.AppendLine(pktline.AppendLine(body, "want ", want.String()), "done"))
			require.EqualValues(r.node.t, len(g.addReachable(idSet{}, want)), callHost(r.node, (*Host).Fetch, request).Plan.ObjectCount)
		}
	}
}

func newVisibleRepository(t *testing.T, seed uint64, commitCount int) *visibleRepository {
	r := &visibleRepository{newTestNode(t).createRepository(), newObjectGraph(seed), map[string]object.ID{}, idSet{}}
	r.pushHistory(commitCount)
	return r
}

// pushHistory pushes one pack of commitCount commits, with merges of side branches.
func (r *visibleRepository) pushHistory(commitCount int) {
	commits := []object.ID{r.refs[mainBranch]}
	for len(commits) <= commitCount {
		tip := commits[len(commits)-1]
		if r.graph.random.IntN(4) == 0 {
			commits = append(commits, r.graph.addCommit(commits[r.graph.random.IntN(len(commits))]))
		}
		commits = append(commits, r.graph.addCommit(tip, commits[len(commits)-1]))
	}
	r.pushRef(mainBranch, commits[len(commits)-1], func(id object.ID) bool { return r.visible[id] })
}

// TestHost_visibilityMatchesPlainWalk covers promise P4 for every type of object, through restricted
// forks of restricted forks, kept tags, compaction, flattening and restarts.
func TestHost_visibilityMatchesPlainWalk(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for seed, restrictionInterval := range []int{1, 2, 4, 12} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			chain := []*visibleRepository{newVisibleRepository(t, uint64(seed), 30)}
			random := chain[0].graph.random
			for range 500 {
				r := chain[max(0, len(chain)-1-random.IntN(4)/2)]
				switch choice := random.IntN(40); {
				case choice == 0:
					r.checkpoint()
					r.node.restartHosts()
				case choice < 6:
					chain = append(chain, chain[len(chain)-1].forkRandomly(restrictionInterval))
				case choice < 8:
					r.requireFetches()
				default:
					r.pushRandomly()
				}
			}
			require.Greater(t, len(chain), 2*actorapi.MaxAncestors)
			last := chain[len(chain)-1]
			for len(last.openView().Store.ListPacks())-last.openView().InheritedPackCount < housekeeping.CompactionPackCount {
				last.pushRandomly()
			}
			require.NotNil(t, last.compact().Effect)
			for _, r := range chain {
				r.requireVisibility()
				r.requireFetches()
			}
		})
	}
}

func TestHost_changeTablesServeForksAtEveryCommit(t *testing.T) {
	parent := newVisibleRepository(t, 1, 600)
	for _, commitCount := range []int{5, 400, 20} {
		parent.pushHistory(commitCount)
	}
	tableKeys := map[[16]byte]bool{}
	for round := range 12 {
		parent.node.interceptDerive = func(request *actorapi.DeriveRequest) error {
			var spec deriveSpec
			if _, err := spec.UnmarshalMsg(request.Spec); err != nil || spec.ChangeTablePack == nil {
				return err
			}
			if tableKeys[request.Key] = true; round%4 == 3 {
				return fmt.Errorf("the builder of the table is lost")
			}
			return nil
		}
		parent.forkRandomly(1).requireVisibility()
	}
	require.Len(t, tableKeys, 2)
}

func TestHost_otherWorkerFindsCachedChangeTable(t *testing.T) {
	parent := newVisibleRepository(t, 1, 600)
	var tables sync.Map
	parent.node.interceptDerive = func(request *actorapi.DeriveRequest) error {
		if request.IsLeaf {
			tables.Store(request.Key, &actorapi.DeriveResponse{Data: []byte("extent")})
		}
		return nil
	}
	actorapi.FindDerived.Handle(parent.node.mux, func(_ context.Context, request *actorapi.DeriveRequest) (*actorapi.DeriveResponse, error) {
		response, _ := tables.LoadOrStore(request.Key, &actorapi.DeriveResponse{})
		return response.(*actorapi.DeriveResponse), nil
	})
	firstParent := parent.graph.links[parent.refs[mainBranch]][1]
	fork := parent.forkAt("", firstParent.String())
	restriction := fork.openView().Store.GetRestriction()
	require.False(t, restriction.HasSharedWalk(t.Context()))
	_, err := restriction.LoadReachable(t.Context(), nil)
	require.NoError(t, err)
	parent.node.restartHosts()
	require.True(t, fork.openView().Store.GetRestriction().HasSharedWalk(t.Context()))
}

func TestHost_usualSessionOfRestrictedForkNeedsNoReachableSet(t *testing.T) {
	parent := newVisibleRepository(t, 1, 100)
	parent.node.interceptDerive = func(request *actorapi.DeriveRequest) error {
		require.True(t, request.IsLeaf, "a reachable set was requested")
		return nil
	}
	g := parent.graph
	for range 20 {
		fork := parent.forkRandomly(1)
		fork.node.restartHosts()
		require.NotEmpty(t, callHost(fork.node, (*Host).ListRefs, &actorapi.ListRefsRequest{Repo: fork.state}).Refs)
		base := fork.refs[mainBranch]
		body := pktline.AppendLine(append(pktline.AppendLine(nil, "command=fetch"), pktline.DelimiterPacket...), "want ", base.String())
		body = pktline.AppendFlush(pktline.AppendLine(pktline.AppendLine(body, "deepen 1"), "done"))
		require.NotNil(t, callHost(fork.node, (*Host).Fetch, &actorapi.FetchRequest{Repo: fork.state, ProtocolV2: true, Body: body}).Plan)
		// As in git, the client omits what the tree of its clone has.
		cloned := g.addReachable(idSet{base: true}, g.links[base][0])
		fork.pushRef(mainBranch, g.addCommit(g.addCommit(base)), func(id object.ID) bool { return cloned[id] })
	}
}

func TestHost_packWithoutChangeTableIsWalked(t *testing.T) {
	parent := newVisibleRepository(t, 1, 40)
	g := parent.graph
	trees, tip := []object.ID{g.links[parent.refs[mainBranch]][0], g.editTree(object.ID{}, 0)}, parent.refs[mainBranch]
	for len(g.addReachable(idSet{}, trees[0])) < 30 {
		trees[0] = g.editTree(trees[0], 3)
	}
	// Each commit replaces the whole tree, so a table would have far more entries than the packs.
	for number := range 600 {
		content := fmt.Appendf(nil, "tree %s\nparent %s\nauthor %[3]s\ncommitter %[3]s\n\nSwitch\n", trees[number%2], tip, testSignature)
		tip = g.addObject(object.TypeCommit, content, trees[number%2], tip)
	}
	parent.pushRef(mainBranch, g.addCommit(tip), func(id object.ID) bool { return parent.visible[id] })
	tableCount := 0
	parent.node.interceptDerive = func(request *actorapi.DeriveRequest) error {
		if request.IsLeaf {
			tableCount++
			require.Empty(t, callHost(parent.node, (*Host).BuildDerived, request).Data)
		}
		return nil
	}
	fork := &visibleRepository{parent.forkAt("", tip.String()), g, map[string]object.ID{mainBranch: tip}, g.addReachable(idSet{}, tip)}
	fork.requireVisibility()
	require.Positive(t, tableCount)
}
