package backup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/backup"
	"gitfleet/test/testcluster"
)

// chainModel applies random operations to repositories that share one root commit.
type chainModel struct {
	*fixture
	random *rand.Rand
	// refs has the current refs of each live repository, and history all that it had since the backup began.
	refs      map[string]string
	history   map[string][]string
	forkCount int
	// backedUpNames has the repositories that were live throughout the last backup.
	backedUpNames []string
}

func (m *chainModel) pickName() string {
	names := slices.Sorted(maps.Keys(m.refs))
	return names[m.random.IntN(len(names))]
}

func (m *chainModel) recordRefs(name string) {
	m.refs[name] = m.listRefs(name)
	m.history[name] = append(m.history[name], m.refs[name])
}

func (m *chainModel) applyOperation() {
	name := m.pickName()
	switch choice := m.random.IntN(12); {
	case choice < 3 || len(m.refs) < 4:
		m.forkCount++
		input := api.ForkRequest{Name: fmt.Sprintf("%s/fork-%d", []string{"left", "right"}[m.random.IntN(2)], m.forkCount)}
		if m.random.IntN(3) == 0 {
			input.Ref = "main"
		}
		m.forkRepository(name, input)
		name = input.Name
	case choice < 6:
		m.commitFileAndLFSObject(name, []int{inlineBytes, inlineBytes, rowBytes, 12 * rowBytes}[m.random.IntN(4)])
	case choice < 9:
		if source := m.pickName(); source != name {
			require.NoError(m.t, m.mergeFrom(name, source))
		}
	case choice < 11:
		m.pruneNow(name)
	default:
		require.NoError(m.t, m.admin.PurgeRepository(m.t.Context(), name))
		delete(m.refs, name)
		return
	}
	m.recordRefs(name)
}

// createBackupDuringOperations applies an operation before each of the first exports.
func (m *chainModel) createBackupDuringOperations() {
	for name, refs := range m.refs {
		m.history[name] = []string{refs}
	}
	m.backedUpNames = slices.Collect(maps.Keys(m.refs))
	requests, result := make(chan chan struct{}), make(chan error, 1)
	var exportMutex sync.Mutex
	go func() {
		defer close(requests)
		_, err := backup.Create(m.t.Context(), interceptedCluster{m.admin, func(operation string, _ []byte, forward func() error) error {
			if operation == backupapi.ExportOperation {
				exportMutex.Lock()
				defer exportMutex.Unlock()
				done := make(chan struct{})
				requests <- done
				<-done
			}
			return forward()
		}}, m.store, backup.CreateOptions{Log: m.t.Logf})
		result <- err
	}()
	operationCount := 0
	for done := range requests {
		if operationCount++; operationCount <= 8 {
			m.applyOperation()
		}
		close(done)
	}
	require.NoError(m.t, <-result)
	m.backedUpNames = slices.DeleteFunc(m.backedUpNames, func(name string) bool { return m.refs[name] == "" })
	require.Greater(m.t, operationCount, 2, "operations overlapped the backup")
}

// restoreSelections purges the selected repositories, and restores each selection with its own command.
func (m *chainModel) restoreSelections(selections ...string) {
	isSelected := func(name string) bool {
		return slices.ContainsFunc(selections, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}
	for name := range m.refs {
		if isSelected(name) {
			require.NoError(m.t, m.admin.PurgeRepository(m.t.Context(), name))
			delete(m.refs, name)
		}
	}
	for _, selection := range selections {
		report := m.restoreBackup(m.admin, backup.RestoreOptions{Selection: selection})
		require.Empty(m.t, report.Failures)
	}
	for _, namespace := range []string{"left", "right"} {
		for repository, err := range m.admin.ListRepositories(m.t.Context(), namespace) {
			require.NoError(m.t, err)
			if isSelected(repository.Name) {
				m.refs[repository.Name] = m.listRefs(repository.Name)
				require.Contains(m.t, m.history[repository.Name], m.refs[repository.Name], repository.Name)
			}
		}
	}
	require.Subset(m.t, slices.Collect(maps.Keys(m.refs)), m.backedUpNames)
}

func TestRestore_randomForkChainsStayIntact(t *testing.T) {
	t.Parallel()
	for seed, selections := range [][]string{{""}, {"right", "left"}, {"right"}} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &chainModel{fixture: startFixture(t, 2), random: rand.New(rand.NewPCG(uint64(seed), 0)), refs: map[string]string{}, history: map[string][]string{}}
			m.Nodes[0].CreateRepository("left/base")
			m.pushFile(testcluster.NewWorkTree(t), "left/base", fileBytes)
			m.recordRefs("left/base")
			for range 2 {
				for range 20 {
					m.applyOperation()
				}
				m.createBackupDuringOperations()
				verification, err := backup.Verify(t.Context(), m.store, "")
				require.NoError(t, err)
				require.Empty(t, verification.Failures)
				m.restoreSelections(selections...)
			}
			for range 30 {
				m.applyOperation()
			}
			m.restartWithoutCaches(func(string) {})
			for name, refs := range m.refs {
				m.requireIntact(name, refs)
				m.requireLFSObjects(name)
			}
		})
	}
}
