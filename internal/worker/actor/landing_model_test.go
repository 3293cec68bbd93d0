package actor

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
)

// modelCommit is a commit whose message identifies its change: an original and its copies share it.
type modelCommit struct {
	content []byte
	message string
	parents []object.ID
	files   map[string]bool
}

// landingModel lands random commits on the branches of a repository, and checks that each change lands exactly once.
type landingModel struct {
	t          *testing.T
	repository *testRepository
	random     *rand.Rand
	tips       map[string]object.ID
	commits    map[object.ID]*modelCommit
	// sources has every commit in the order of its creation.
	sources     []object.ID
	changeCount int
}

func (m *landingModel) getCommit(id object.ID) *modelCommit {
	if m.commits[id] != nil {
		return m.commits[id]
	}
	store := m.repository.openView().Store
	_, content, err := store.ReadObject(id)
	require.NoError(m.t, err)
	parsed, err := object.SHA1.ParseCommit(content)
	require.NoError(m.t, err)
	_, tree, err := store.ReadObject(parsed.Tree)
	require.NoError(m.t, err)
	commit := &modelCommit{content: content, message: string(parsed.Message), files: map[string]bool{}}
	for entries := object.SHA1.IterateTree(tree); entries.Next(); {
		commit.files[string(entries.Entry.Name)] = true
	}
	for index := range parsed.CountParents() {
		commit.parents = append(commit.parents, parsed.GetParent(index))
		m.getCommit(parsed.GetParent(index))
	}
	m.commits[id], m.sources = commit, append(m.sources, id)
	return commit
}

// collectAncestors returns every commit that tip reaches, including tip.
func (m *landingModel) collectAncestors(tip object.ID) idSet {
	ancestors := idSet{}
	for pending := []object.ID{tip}; len(pending) > 0; pending = pending[1:] {
		if id := pending[0]; !ancestors[id] {
			ancestors[id] = true
			pending = append(pending, m.getCommit(id).parents...)
		}
	}
	return ancestors
}

// listMessages returns the message of every commit that tip reaches.
func (m *landingModel) listMessages(tip object.ID) (messages []string) {
	for id := range m.collectAncestors(tip) {
		messages = append(messages, m.getCommit(id).message)
	}
	return messages
}

func (m *landingModel) newMessage() string {
	m.changeCount++
	return fmt.Sprintf("change %d\n", m.changeCount)
}

// pushChange stores a commit with headers, whose tree is files with one file more or, if isRevert, fewer.
func (m *landingModel) pushChange(headers []byte, files map[string]bool, isRevert bool) object.ID {
	names, message := slices.Sorted(maps.Keys(files)), m.newMessage()
	if len(names) > 1 && isRevert {
		index := 1 + m.random.IntN(len(names)-1)
		names = slices.Delete(names, index, index+1)
	} else {
		names = append(names, fmt.Sprintf("%04d", m.changeCount))
	}
	var builder gittest.PackBuilder
	tree := addTreeOfFiles(&builder, names...)
	id := builder.AddObject(object.TypeCommit, fmt.Appendf(nil, "tree %s\n%s\n\n%s", tree, headers, message))
	m.repository.pushAccepted(newMutation(builder.Encode(), model.RefUpdate{Name: "refs/tags/commit-" + id.String(), New: id}))
	m.getCommit(id)
	return id
}

const modelSignatures = "author A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000"

func (m *landingModel) pushChild(parent object.ID) object.ID {
	return m.pushChange(fmt.Appendf(nil, "parent %s\n%s", parent, modelSignatures), m.getCommit(parent).files, m.random.IntN(3) == 0)
}

// pushAmendment keeps every header of id but its tree, as `git commit --amend` does.
func (m *landingModel) pushAmendment(id object.ID) object.ID {
	headers, _, _ := bytes.Cut(m.getCommit(id).content, []byte("\n\n"))
	_, headers, _ = bytes.Cut(headers, []byte("\n"))
	return m.pushChange(headers, m.getCommit(id).files, false)
}

func (m *landingModel) landCommit(branch string, source object.ID, strategy model.Strategy) {
	mutation := newLanding(strategy, source, nil)
	mutation.Updates[0].Name, mutation.Landing.Message = protocol.LandingPrefix+branch, m.newMessage()
	result, oldTip := m.repository.push(mutation).Results[0], m.tips[branch]
	if len(result.Rejections) > 0 {
		require.Regexp(m.t, "merge commit|merge bases", result.Rejections[0])
		return
	}
	m.tips[branch] = result.Landings[0].New
	actual, expected := m.listMessages(m.tips[branch]), m.listMessages(oldTip)
	if strategy == model.StrategyMerge || m.tips[branch] == source {
		return
	}
	var unlanded []*modelCommit
	for id := source; len(m.getCommit(id).parents) > 0; id = m.getCommit(id).parents[0] {
		if commit := m.getCommit(id); !slices.Contains(expected, commit.message) {
			unlanded, expected = append(unlanded, commit), append(expected, commit.message)
		}
	}
	require.ElementsMatch(m.t, expected, actual)
	require.Subset(m.t, actual, m.listMessages(source))
	files := maps.Clone(m.getCommit(oldTip).files)
	for _, commit := range slices.Backward(unlanded) {
		parentFiles := m.getCommit(commit.parents[0]).files
		maps.DeleteFunc(files, func(name string, _ bool) bool { return parentFiles[name] && !commit.files[name] })
		for name := range commit.files {
			if !parentFiles[name] {
				files[name] = true
			}
		}
	}
	require.Equal(m.t, files, m.getCommit(m.tips[branch]).files)
}

// landFromGit lands source as a Git client does by default. It must add exactly the commits that the branch lacks.
func (m *landingModel) landFromGit(branch string, source object.ID) {
	oldTip := m.tips[branch]
	result := m.repository.push(newMutation(nil, model.RefUpdate{Name: protocol.LandingPrefix + branch, New: source})).Results[0]
	if len(result.Rejections) > 0 { // All commits have one time, so Git has no defined order for their bases either.
		require.Contains(m.t, result.Rejections[0], "depends on their order")
		return
	}
	m.tips[branch] = result.Landings[0].New
	hasLanded := false
	for id := range m.collectAncestors(oldTip) {
		commit := m.getCommit(id)
		isCopy := commit.message == m.getCommit(source).message && bytes.Contains(commit.content, []byte("landed-from "+source.String()))
		hasLanded = hasLanded || id == source || isCopy
	}
	switch {
	case hasLanded:
		require.Equal(m.t, oldTip, m.tips[branch])
	case m.collectAncestors(source)[oldTip]:
		require.Equal(m.t, source, m.tips[branch])
	default:
		require.Equal(m.t, []object.ID{oldTip, source}, m.getCommit(m.tips[branch]).parents)
	}
}

// newLandingModel returns a model whose branches are at the root commit, sources[0].
func newLandingModel(t *testing.T, seed uint64, branches ...string) *landingModel {
	m := &landingModel{
		t: t, repository: newTestNode(t).createRepository(), random: rand.New(rand.NewPCG(seed, 0)),
		tips: map[string]object.ID{}, commits: map[object.ID]*modelCommit{},
	}
	root := m.pushChange([]byte(modelSignatures), nil, false)
	for _, branch := range branches {
		m.repository.pushAccepted(newMutation(nil, model.RefUpdate{Name: protocol.BranchPrefix + branch, New: root}))
		m.tips[branch] = root
	}
	return m
}

func runLandingModel(t *testing.T, seed uint64) {
	branches := []string{"main", "staging", "integration", "review"}
	m := newLandingModel(t, seed, branches...)
	for range 80 {
		source, strategy := m.sources[m.random.IntN(len(m.sources))], model.StrategyRebase
		if m.random.IntN(2) == 0 {
			source = m.tips[branches[m.random.IntN(len(branches))]]
		}
		switch choice := m.random.IntN(20); {
		case choice < 6:
			source = m.pushChild(source)
		case choice < 8 && len(m.getCommit(source).parents) == 1:
			source = m.pushAmendment(source)
		case choice < 10 && seed%2 == 0:
			strategy = model.StrategyMerge
		case choice < 14:
			m.repository.node.restartHosts() // Empties the cache of histories.
		}
		if branch := branches[m.random.IntN(len(branches))]; seed >= 40 && m.random.IntN(3) == 0 {
			m.landFromGit(branch, source)
		} else {
			m.landCommit(branch, source, strategy)
		}
	}
}

func TestHost_Prepare_landsEachChangeOnceInRandomHistories(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for seed := range uint64(50) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runLandingModel(t, seed) })
	}
}

func TestHost_Prepare_findsAMergedCopyOfALowerGenerationThanTheBase(t *testing.T) {
	m := newLandingModel(t, 0, "main", "side")
	var parentHeaders []byte
	for range 4 {
		sibling := m.pushChild(m.sources[0])
		m.landCommit("main", sibling, model.StrategyRebase)
		parentHeaders = fmt.Appendf(parentHeaders, "parent %s\n", sibling)
	}
	octopus := m.pushChange(append(parentHeaders, modelSignatures...), m.getCommit(m.tips["main"]).files, false)
	original := m.pushChild(m.tips["main"])
	m.landCommit("side", octopus, model.StrategyRebase)
	m.landCommit("side", original, model.StrategyRebase)
	m.landCommit("main", m.tips["side"], model.StrategyMerge)
	tip := m.tips["main"]
	m.landCommit("main", original, model.StrategyRebase)
	require.Equal(t, tip, m.tips["main"])
}
