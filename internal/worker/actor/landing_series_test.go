package actor

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// fileContents maps the paths of a commit to their contents.
type fileContents map[string]string

// addTree adds the objects of the directory prefix to objects.
func (f fileContents) addTree(objects map[object.ID]gittest.Object, prefix string) object.ID {
	var tree []byte
	var lastName string
	for _, path := range slices.Sorted(maps.Keys(f)) {
		rest, isBelow := strings.CutPrefix(path, prefix)
		name, _, isTree := strings.Cut(rest, "/")
		switch {
		case !isBelow || name == lastName:
			continue
		case isTree:
			tree = object.AppendTreeEntry(tree, object.ModeTree, []byte(name), f.addTree(objects, prefix+name+"/"))
		default:
			tree = object.AppendTreeEntry(tree, object.ModeFile, []byte(name), addTestObject(objects, object.TypeBlob, []byte(f[path])))
		}
		lastName = name
	}
	return addTestObject(objects, object.TypeTree, tree)
}

func addTestObject(objects map[object.ID]gittest.Object, objectType object.Type, content []byte) object.ID {
	id := gittest.ComputeID(objectType, content)
	objects[id] = gittest.Object{ID: id, Type: objectType, Content: content}
	return id
}

// agentCommit is a commit with every object that its agent has created since it last pulled.
type agentCommit struct {
	id      object.ID
	files   fileContents
	objects map[object.ID]gittest.Object
}

func (c agentCommit) createChild(files fileContents, message string) agentCommit {
	child := agentCommit{files: files, objects: map[object.ID]gittest.Object{}}
	maps.Copy(child.objects, c.objects)
	content := fmt.Appendf(nil, "tree %s\n", files.addTree(child.objects, ""))
	if !c.id.IsZero() {
		content = fmt.Appendf(content, "parent %s\n", c.id)
	}
	child.id = addTestObject(child.objects, object.TypeCommit, fmt.Appendf(content, "%s\n\n%s\n", modelSignatures, message))
	return child
}

func (c agentCommit) newLanding() actorapi.Mutation {
	var builder gittest.PackBuilder
	for _, id := range slices.SortedFunc(maps.Keys(c.objects), object.ID.Compare) {
		builder.AddUncompressedObject(c.objects[id].Type, c.objects[id].Content)
	}
	return newMutation(builder.Encode(), model.RefUpdate{Name: protocol.LandingPrefix + "main", New: c.id})
}

// pullCommit returns the tip of r, and requires that r has every object of its history.
func (r *testRepository) pullCommit() agentCommit {
	view, t := r.openView(), r.node.t
	pulled := agentCommit{id: collectRefs(view)[mainBranch], files: fileContents{}}
	tip, err := view.Store.Locate(pulled.id)
	require.NoError(t, err)
	_, err = revwalk.NewWalker(view.Store, revwalk.NewContextMonitor(t.Context())).SelectReachable(tip, nil)
	require.NoError(t, err)
	var readNode func(id object.ID, path string)
	readNode = func(id object.ID, path string) {
		objectType, content, err := view.Store.ReadObject(id)
		require.NoError(t, err)
		if objectType == object.TypeBlob {
			pulled.files[path[1:]] = string(content)
			return
		}
		for entries := object.SHA1.IterateTree(content); entries.Next(); {
			readNode(entries.Entry.GetID(), path+"/"+string(entries.Entry.Name))
		}
	}
	readNode(view.Store.ListPacks()[tip.Pack].Index.GetID(view.Store.GetCommit(tip).Tree), "")
	return pulled
}

// pushAtFixedTime is push with a time that does not change the ids of the created commits.
func (r *testRepository) pushAtFixedTime(mutations ...actorapi.Mutation) (results []model.PushResult, effect layer.Effect) {
	request := &actorapi.PrepareRequest{Repo: r.state, Mutations: mutations, ClusterVersion: r.node.clusterVersion, Time: 1_700_000_000_000}
	response := callHost(r.node, (*Host).Prepare, request)
	if response.Effect != nil {
		r.commitEffect(response.Effect, response.Change)
		require.NoError(r.node.t, layer.Decode(response.Effect, &effect))
	}
	return response.Results, effect
}

func editRandomFile(random *rand.Rand, files fileContents) fileContents {
	const lineCount = 30
	edited, path := maps.Clone(files), fmt.Sprintf("d%d/e%d/f%d", random.IntN(3), random.IntN(3), random.IntN(20))
	paths := slices.Sorted(maps.Keys(files))
	switch existing := paths[random.IntN(len(paths))]; random.IntN(8) {
	case 0:
		edited[path] = files[existing]
		delete(edited, existing)
	case 1, 2, 3:
		lines := strings.SplitAfter(files[existing], "\n")
		lines[random.IntN(len(lines))] = fmt.Sprintln("edit", random.Uint32())
		edited[existing] = strings.Join(lines, "")
	default:
		edited[path] = ""
		for line := range lineCount {
			edited[path] += fmt.Sprintln(path, line)
		}
	}
	return edited
}

func TestHost_Prepare_seriesOfLandingsEqualsTheSequence(t *testing.T) {
	var landedCount, packCount int
	for seed := range uint64(12) {
		random, node := rand.New(rand.NewPCG(seed, 0)), newTestNode(t)
		batched, sequential := node.createRepository(), node.createRepository()
		root := agentCommit{}.createChild(editRandomFile(random, fileContents{"d0/f": strings.Repeat("line\n", 3)}), "root")
		batched.pushAtFixedTime(root.newLanding())
		sequential.pushAtFixedTime(root.newLanding())
		if seed%3 == 0 {
			batched = batched.forkAt("", root.id.String())
		}
		parents := []agentCommit{batched.pullCommit()}
		for round := range 8 {
			if seed%2 == 0 && random.IntN(2) == 0 {
				batched.state.Landing = []model.LandingMode{model.LandingMerge, model.LandingRebase}[random.IntN(2)]
				sequential.state.Landing = batched.state.Landing
			}
			var mutations []actorapi.Mutation
			var expected []model.PushResult
			pulled := batched.pullCommit()
			parents = append(parents, pulled)
			for index := range 12 {
				source := pulled
				if random.IntN(3) == 0 { // It may have landed, failed to land, or be earlier in this batch.
					source = parents[len(parents)-1-random.IntN(min(len(parents), 20))]
				}
				for random.IntN(8) > 0 && (source.id == pulled.id || random.IntN(2) == 0) {
					source = source.createChild(editRandomFile(random, source.files), fmt.Sprint(round, " ", index))
					parents = append(parents, source)
				}
				mutations = append(mutations, source.newLanding())
				results, _ := sequential.pushAtFixedTime(source.newLanding())
				expected = append(expected, results...)
			}
			actual, effect := batched.pushAtFixedTime(mutations...)
			require.Equal(t, expected, actual, "seed %d, round %d", seed, round)
			landedCount, packCount = landedCount+len(effect.Changes), packCount+len(effect.AddedPacks)
			if random.IntN(3) == 0 {
				node.restartHosts()
			}
		}
		require.Equal(t, sequential.pullCommit(), batched.pullCommit())
	}
	t.Logf("%d landings have %d packs", landedCount, packCount)
	require.Less(t, packCount, landedCount*3/4)
}

func TestHost_Prepare_seriesStoresNothingOfARejectedLanding(t *testing.T) {
	const comments = "#1\n#2\n#3\n"
	for name, contents := range map[string][3]string{
		"conflict": {"#base\n", "#third\n", "#fourth\n"},
		// Only the merge has the url of a submodule that git refuses.
		"invalid result": {"[other \"a\"]\n" + comments, "[submodule \"a\"]\n" + comments, "[other \"a\"]\n" + comments + "url = -a\n"},
	} {
		r := newTestNode(t).createRepository()
		root := agentCommit{}.createChild(fileContents{".gitmodules": contents[0]}, "root")
		r.pushAtFixedTime(root.newLanding())
		var mutations []actorapi.Mutation
		for index, content := range []string{contents[0], contents[0], contents[1], contents[2], contents[0], contents[0], contents[0]} {
			mutations = append(mutations, root.createChild(fileContents{".gitmodules": content, fmt.Sprint(index): fmt.Sprint(index)}, "child").newLanding())
		}
		results, _ := r.pushAtFixedTime(mutations...)
		view := r.openView()
		for index, result := range results {
			isLanded := index != 3
			require.Equal(t, isLanded, isFullyAccepted(result), "%s: landing %d: %v", name, index, result)
			require.Equal(t, isLanded, hasObject(view, gittest.ComputeID(object.TypeBlob, fmt.Append(nil, index))), "%s: landing %d", name, index)
			require.Equal(t, isLanded, hasObject(view, mutations[index].Updates[0].New), "%s: landing %d", name, index)
		}
		require.Len(t, r.pullCommit().files, len(mutations), name)
	}
}
