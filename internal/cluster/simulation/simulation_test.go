package simulation

import (
	"flag"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/support/prerequisite"
)

var (
	historyCount = flag.Uint64("histories", 300, "number of histories that TestRun_keepsPromises simulates")
	firstSeed    = flag.Uint64("seed", 1, "seed of the first history")
	isTraced     = flag.Bool("print-events", false, "print the events of each history")
)

func TestRun_keepsPromises(t *testing.T) {
	prerequisite.SkipIfShort(t)
	var mutex sync.Mutex
	totals := Counters{}
	var histories errgroup.Group
	histories.SetLimit(runtime.GOMAXPROCS(0))
	for offset := range *historyCount {
		options := Options{Seed: *firstSeed + offset}
		if *isTraced {
			options.Trace = os.Stdout
		}
		histories.Go(func() error {
			counters, err := Run(options)
			if err != nil {
				t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range counters {
				totals[name] += count
			}
			return nil
		})
	}
	require.NoError(t, histories.Wait())
	t.Log(totals)
	if *historyCount < 100 {
		return
	}
	for _, name := range strings.Fields(`push fetch fork resolve abort_fork unpin purge checkpoint snapshot
		add_learner promote remove_replica transfer_leadership destroy crash crash_cluster hand_over pause
		drop_link hold_link fail_disk empty_disk roll_back_disk corrupt_log lose_checkpoint
		demote unhealthy remove_node remove_beside_stale_disk restart_all_but_one lose_machine relay break_link sleep reuse_base lane`) {
		require.Positive(t, totals[name], "no history contains %s", name)
	}
}

func TestRun_isDeterministic(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for seed := range uint64(20) {
		var traces [2]strings.Builder
		first, err := Run(Options{Seed: seed, Trace: &traces[0]})
		require.NoError(t, err)
		second, err := Run(Options{Seed: seed, Trace: &traces[1]})
		require.NoError(t, err)
		require.Equal(t, traces[0].String(), traces[1].String())
		require.Equal(t, first, second)
	}
}

func TestRun_detectsPlantedBugs(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const maxHistoryCount = 2000
	for bug, promise := range map[Bug]string{
		AcknowledgeBeforeSync: "P1", DropExpectedSeq: "P2", ReadWithoutReadIndex: "P3", ReleasePinEarly: "P5", TrustStaleDisk: "P1",
		ExemptSilentVoter: "P1", ExemptRemovedVoter: "P1", StopBeforeDemotion: "P10", NeverRelay: "P10",
		TrustBaseOfEqualLength: "P8",
	} {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxHistoryCount) {
				if _, err := Run(Options{Seed: seed, Bug: bug}); err != nil && strings.Contains(err.Error(), promise+":") {
					t.Logf("%.150s", err)
					return
				}
			}
			t.Errorf("no violation of %s in %d histories", promise, maxHistoryCount)
		})
	}
}
