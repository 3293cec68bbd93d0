// Package faults checks the promises in docs/guarantees.md on real processes that fail under load.
package faults

import (
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/test/faults/checker"
)

var (
	seed               = flag.Uint64("seed", 1, "seed of the workload and of the schedule of faults")
	faultCount         = flag.Int("faults", 0, "number of faults, drawn in shuffled rounds (default the short schedule)")
	faultKinds         = flag.String("kinds", "", "comma-separated kinds that -faults draws from (default all)")
	actionRate         = flag.Int("rate", 122, "actions started per second")
	retainedCount      = flag.Int("repositories", 0, "number of further repositories, each with one push, that the final audit checks")
	nodeCount          = flag.Int("nodes", 5, "number of nodes; faults that wait for three copies need spare ones")
	nodeGracePeriod    = flag.Duration("grace-period", gracePeriod, "--grace-period of the nodes")
	correlatedDuration = flag.Duration("correlated-duration", 6*time.Second, "duration of a fault that all nodes share")
	recoveryTimeout    = flag.Duration("recovery-timeout", livenessTimeout, "time in which the cluster must recover from such a fault; 10s on an idle machine")
)

// faults holds every kind of fault. Each function injects the fault and ends it.
var faults = map[string]func(*harness){
	"kill-owner":          (*harness).killOwner,
	"kill-all":            (*harness).killAllNodes,
	"kill-repeatedly":     (*harness).killRepeatedly,
	"kill-during-repair":  (*harness).killDuringRepair,
	"kill-workers":        (*harness).killWorkers,
	"interrupt-huge-push": (*harness).interruptHugePush,
	"worker-oom":          (*harness).exhaustWorkerMemory,
	"overload":            (*harness).overloadGateway,
	"restart":             (*harness).restartGracefully,
	"stop-after-loss":     (*harness).stopAfterLoss,
	"kill-after-loss":     (*harness).killAfterLoss,
	"remove-after-loss":   (*harness).removeAfterLoss,
	"pause-owner":         (*harness).pauseOwner,
	"slow-node":           (*harness).slowDownNode,
	"replace-node":        (*harness).replaceNode,
	"maintenance":         (*harness).killDuringMaintenance,
	"isolate-owner":       (*harness).isolateOwner,
	"cut-off":             (*harness).cutOffNode,
	"deposed-owner":       (*harness).resumeDeposedOwner,
	"split":               (*harness).splitCluster,
	"one-way":             (*harness).cutOneDirection,
	"one-link":            (*harness).cutOneLink,
	"link-down":           (*harness).breakLink,
	"blocked-dials":       (*harness).blockDials,
	"blocked-port":        (*harness).blockPort,
	"hung-workers":        (*harness).stopWorkers,
	"no-workers":          (*harness).stopEveryWorker,
	"hung-disk":           (*harness).freezeDisk,
	"failing-directory":   (*harness).failExtentDirectory,
	"lost-response":       (*harness).dropResponses,
	"random-links":        (*harness).cutRandomLinks,
	"slow-disk":           (*harness).delaySyncs,
	"failed-sync":         (*harness).failSyncs,
	"full-disk":           (*harness).failWrites,
	"low-disk-space":      (*harness).fillDisk,
	"empty-disk":          (*harness).emptyDisk,
	"old-disk":            (*harness).rollBackDisk,
	"corrupt-databases":   corruptFiles("repos"),
	"corrupt-blobs":       corruptFiles("blobs"),
	"corrupt-cache":       corruptFiles("cache"),
	"corrupt-log":         corruptFiles("log"),
	"corrupt-catalog":     corruptFiles("catalog"),
	"corrupt-placement":   corruptFiles("placement"),
	"force-recover":       (*harness).forceRecovery,
	"flapping-link":       (*harness).flapLink,
	"two-links":           (*harness).breakTwoLinks,
	"link-and-restart":    (*harness).restartWithBrokenLink,
	"loss-after-return":   (*harness).killAfterReturn,
	"remove-after-return": (*harness).removeAfterReturn,
	"stale-voter":         (*harness).rollBackRemainingVoter,
	"remove-running":      (*harness).removeRunningNode,
	"loss-after-hang":     (*harness).killAfterDiskHang,
	"all-dials-fail":      (*harness).failAllDials,
	"all-dials-slow":      (*harness).delayAllDials,
	"all-disks-stall":     (*harness).stallAllDisks,
	"pause-all":           (*harness).pauseAllNodes,
	"restart-half":        (*harness).restartHalf,
	"sole-pack-holder":    (*harness).stopSolePackHolder,
	"clock-behind":        stepOwnerClock(-1),
	"clock-ahead":         stepOwnerClock(1),
	"clock-and-failover":  (*harness).stepClockDuringFailover,
	"torn-snapshot":       (*harness).cutPowerDuringSnapshot,
	"return-with-bases":   (*harness).returnWithBases,
	"unverified-voter":    (*harness).serveUnverified,
	"combined":            (*harness).combineFaults,
}

var shortSchedule = []string{
	"kill-owner", "deposed-owner", "kill-workers", "interrupt-huge-push", "old-disk", "kill-all", "corrupt-databases", "empty-disk",
	"force-recover", "link-down", "hung-workers", "hung-disk",
	"remove-after-loss", "sole-pack-holder", "low-disk-space", "all-dials-fail",
}

func (h *harness) buildSchedule() (schedule []string) {
	if *faultCount == 0 {
		return shortSchedule
	}
	kinds := slices.Sorted(maps.Keys(faults))
	if *faultKinds != "" {
		selected := strings.Split(*faultKinds, ",")
		require.Subset(h.t, kinds, selected)
		kinds = selected
	}
	for len(schedule) < *faultCount {
		for _, index := range h.random.Perm(len(kinds)) {
			schedule = append(schedule, kinds[index])
		}
	}
	return schedule[:*faultCount]
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	h := startHarness(t, *seed)
	h.runLoadFor(2*time.Second, 2*time.Second)
	h.waitUntilHealthy()
	for _, name := range h.buildSchedule() {
		h.injectFault(name)
	}
	if violations := h.checkHistory(); len(violations) > 0 {
		t.Error(checker.SummarizeViolations(violations))
	}
	h.waitForCollection()
}
