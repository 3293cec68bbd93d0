package worker

import (
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/cgroup"
)

func TestPool_limitsAWorkerTo128MB(t *testing.T) {
	hierarchy, err := cgroup.Open()
	if err != nil {
		prerequisite.ReportMissing(t, "no writable memory cgroup: %v", err)
	}
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0), Cgroups: hierarchy}, nil)
	directory := reflect.ValueOf(pool.shared.workers[0].current.Load().group).Elem().FieldByName("directory").String()
	var limits []int
	for _, name := range []string{"memory.max", "memory.limit_in_bytes", "memory.memsw.limit_in_bytes"} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err == nil { // Each cgroup version has only some of the files.
			limit, err := strconv.Atoi(strings.TrimSpace(string(content)))
			require.NoError(t, err, name)
			require.LessOrEqual(t, limit, 128<<20, name)
			limits = append(limits, limit)
		}
	}
	require.NotEmpty(t, limits)
}

func TestSupervisor_returnsNoWorkerWithoutItsCgroup(t *testing.T) {
	// The zero Hierarchy creates its groups in the working directory, which does not exist.
	removedDirectory := t.TempDir()
	t.Chdir(removedDirectory)
	require.NoError(t, os.Remove(removedDirectory))
	s := &supervisor{mux: transport.NewMux(), cgroups: new(cgroup.Hierarchy)}
	defer s.close()
	for _, isExclusive := range []bool{false, true} {
		_, err := s.startProcess(settings{DataDirectory: t.TempDir(), SpillDirectory: t.TempDir(), Exclusive: isExclusive})
		require.ErrorContains(t, err, "create cgroup")
		require.Equal(t, status.Unavailable, status.GetCode(err))
		s.unreaped.Wait()
		require.Empty(t, s.listProcesses())
	}
}
