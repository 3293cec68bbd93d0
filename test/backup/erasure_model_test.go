package backup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/test/testcluster"
)

// erasureModel changes one family of repositories at random. A name is used again only by a restore.
type erasureModel struct {
	*fixture
	random     *rand.Rand
	tree       *testcluster.WorkTree
	reader     *testcluster.Client
	rootCommit string
	// commits lists the searched ids.
	commits []string
	// ancestors has every name, also after a purge.
	ancestors map[string][]string
	live      []string
	// restorable has the commits that each restorable repository served before its deletion.
	restorable map[string][]string
	// removed has the commits that a prune has taken from each live or restorable repository.
	removed map[string][]string
	backups []modelBackup
}

type modelBackup struct {
	id      string
	names   []string
	removed map[string][]string
}

func TestErasure_searchAndCountMatchTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newErasureModel(t, seed)
			actions := []func(string){
				m.addCommit, m.addCommit, m.addFork, m.addFork, m.mergeInto, m.mergeInto, m.rewindAndPrune, m.rewindAndPrune,
				m.deleteRepository, m.purgeRepository, m.undeleteRepository, m.addBackup, m.restoreOne, m.restoreOne,
			}
			m.addFlattenedDescendant(m.live[0])
			for range 120 {
				actions[m.random.IntN(len(actions))](pickElement(m.random, m.live))
			}
			for _, name := range m.live {
				m.rewindAndPrune(name)
				m.checkSearch(pickElement(m.random, m.commits), m.isCommitServed)
			}
			m.checkSearch(m.commits[0], m.isCommitReadable)
		})
	}
}

func newErasureModel(t *testing.T, seed uint64) *erasureModel {
	m := &erasureModel{
		fixture: startFixture(t, 2, "--restore-window=1h"), random: rand.New(rand.NewPCG(seed, 0)), tree: testcluster.NewWorkTree(t),
		ancestors: map[string][]string{"team/r0": nil}, live: []string{"team/r0"},
		restorable: map[string][]string{}, removed: map[string][]string{},
	}
	m.Nodes[0].CreateRepository("team/r0")
	m.reader, m.rootCommit = m.newNamespaceClient("team"), m.pushFile(m.tree, "team/r0", inlineBytes)
	m.addCommit("team/r0")
	return m
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (m *erasureModel) addCommit(name string) {
	m.commits = append(m.commits, m.commitFile(name, inlineBytes))
}

func (m *erasureModel) createFork(parent, commit string) string {
	name := fmt.Sprint("team/r", len(m.ancestors))
	m.forkRepository(parent, api.ForkRequest{Name: name, Commit: commit})
	m.ancestors[name], m.live = append(slices.Clone(m.ancestors[parent]), parent), append(m.live, name)
	return name
}

func (m *erasureModel) addFork(parent string) {
	m.createFork(parent, pickElement(m.random, append(m.listServedCommits(parent), "", "", "", m.rootCommit)))
}

// addFlattenedDescendant leaves the first and the last fork of a chain that needs a flattening.
func (m *erasureModel) addFlattenedDescendant(parent string) {
	for depth := range actorapi.MaxAncestors + 3 {
		fork := m.createFork(parent, "")
		if commit := m.commitFile(fork, inlineBytes); depth < 2 {
			m.commits = append(m.commits, commit)
		}
		if depth >= 2 {
			m.purgeRepository(parent)
		}
		parent = fork
	}
}

func (m *erasureModel) mergeInto(target string) {
	request := api.MergeRequest{SourceRepo: pickElement(m.random, m.live), SourceRef: "main", Strategy: api.StrategyMerge}
	if request.SourceRepo != target {
		_, err := m.admin.CreateMerge(m.t.Context(), target, request)
		require.NoError(m.t, err)
	}
}

func (m *erasureModel) removeLive(name string) bool {
	if len(m.live) <= 2 || !slices.Contains(m.live, name) {
		return false
	}
	m.live = slices.DeleteFunc(m.live, func(other string) bool { return other == name })
	return true
}

func (m *erasureModel) deleteRepository(name string) {
	if m.removeLive(name) {
		m.restorable[name] = m.listServedCommits(name)
		require.NoError(m.t, m.admin.DeleteRepository(m.t.Context(), name))
	}
}

func (m *erasureModel) purgeRepository(name string) {
	if m.removeLive(name) {
		require.NoError(m.t, m.admin.PurgeRepository(m.t.Context(), name))
	}
}

func (m *erasureModel) undeleteRepository(string) {
	if len(m.restorable) == 0 {
		return
	}
	name := pickElement(m.random, slices.Sorted(maps.Keys(m.restorable)))
	m.Nodes[0].Call(http.MethodPost, "/v1/repos/"+name+"/restore", nil, nil)
	require.Equal(m.t, m.restorable[name], m.listServedCommits(name))
	delete(m.restorable, name)
	m.live = append(m.live, name)
}

func (m *erasureModel) addBackup(string) {
	m.backups = append(m.backups, modelBackup{m.createBackup(m.admin).ID, slices.Clone(m.live), maps.Clone(m.removed)})
}

// restoreOne restores one purged repository from any backup, so a fork often precedes its parent.
func (m *erasureModel) restoreOne(string) {
	if len(m.backups) == 0 {
		return
	}
	source := pickElement(m.random, m.backups)
	name := pickElement(m.random, source.names)
	if _, isRestorable := m.restorable[name]; isRestorable {
		return
	}
	if m.purgeRepository(name); !slices.Contains(m.live, name) {
		require.Empty(m.t, m.restoreBackup(m.admin, backup.RestoreOptions{ID: source.id, Selection: name}).Failures)
		m.live, m.removed[name] = append(m.live, name), source.removed[name]
	}
}

// rewindAndPrune removes every commit but the root from name, and checks the count and a search.
func (m *erasureModel) rewindAndPrune(name string) {
	removed := slices.Concat(m.removed[name], m.listServedCommits(name))
	m.tree.RunGit("push", "--force", m.getRemote(name), m.rootCommit+":refs/heads/main")
	count := m.pruneNow(name).RetainingForks
	require.Empty(m.t, m.listServedCommits(name))
	slices.Sort(removed)
	m.removed[name] = slices.Compact(removed)
	if len(removed) == 0 {
		return
	}
	var retaining []string
	for _, holder := range m.listExpectedHolders(m.removed[name], m.isCommitServed) {
		if slices.Contains(m.ancestors[holder], name) {
			retaining = append(retaining, holder)
		}
	}
	require.GreaterOrEqual(m.t, count, len(retaining), "%v retain objects of %s", retaining, name)
	require.Less(m.t, count, len(m.ancestors), "retaining_forks of %s exceeds the number of repositories", name)
	m.checkSearch(pickElement(m.random, m.removed[name]), m.isCommitServed)
}

func (m *erasureModel) checkSearch(commit string, isServed func(name, commit string) bool) {
	expected := m.listExpectedHolders([]string{commit}, isServed)
	require.Equal(m.t, expected, searchInPages(m.t, m.reader, "team", "4", commit))
	require.Subset(m.t, m.listHolders("team", commit), expected)
}

func (m *erasureModel) listExpectedHolders(commits []string, isServed func(name, commit string) bool) (holders []string) {
	for _, name := range slices.Sorted(maps.Keys(m.ancestors)) {
		hasCommit := func(commit string) bool {
			return slices.Contains(m.restorable[name], commit) || slices.Contains(m.live, name) && isServed(name, commit)
		}
		if slices.ContainsFunc(commits, hasCommit) {
			holders = append(holders, name)
		}
	}
	return holders
}

func (m *erasureModel) listServedCommits(name string) []string {
	return slices.DeleteFunc(slices.Clone(m.commits), func(commit string) bool { return !m.isCommitServed(name, commit) })
}

// isCommitServed is a quicker isCommitReadable, which starts no git process.
func (m *erasureModel) isCommitServed(name, commit string) bool {
	_, err := m.admin.GetCommit(m.t.Context(), name, commit)
	if client.GetCode(err) != client.CodeNotFound {
		require.NoError(m.t, err)
	}
	return err == nil
}
