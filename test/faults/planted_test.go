package faults

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/faults/checker"
	"gitfleet/test/testcluster"
)

// A planted bug must be caught within maxPlantedFaultCount faults or maxPlantedHistoryCount histories.
const (
	maxPlantedFaultCount    = 20
	maxPlantedHistoryCount  = 20_000
	plantedHistoryBatchSize = 500
)

var plantsBugs = flag.Bool("planted", false, "check that the harness catches the bugs in testdata")

func TestPlantedBugsAreCaught(t *testing.T) {
	prerequisite.SkipUnlessRequested(t, *plantsBugs, "-planted")
	for _, bug := range []struct{ name, fault, expectedCheck string }{
		{"no-read-index", "deposed-owner", checker.Linearizability},
		{"skip-journal-append", "kill-all", checker.Content},
		{"omit-stored-push", "kill-workers", checker.Content},
		{"no-expected-seq", "kill-workers", checker.SingleWinner},
		{"trust-stale-disk", "old-disk", checker.Linearizability},
		{"early-unpin", "kill-all", checker.Content},
		{"skip-pin-claims", "force-recover", checker.Content},
		{"refuse-unresolved-write", "lost-response", checker.NeverApplied},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Setenv("GITFLEET_TEST_BINARY", buildWithPatch(t, filepath.Join("testdata", bug.name+".patch"), "gitfleet/cmd/gitfleet", "build"))
			h := startHarness(t, *seed)
			defer h.stopLoad()
			h.runLoadFor(15*time.Second, 15*time.Second)
			for count := 1; count <= maxPlantedFaultCount; count++ {
				h.waitUntilHealthy()
				faults[bug.fault](h)
				h.holdFault()
				violations := checker.CheckHistory(h.load.ListOperations())
				if bug.expectedCheck == checker.Content { // Lost data looks like an outage until the audit.
					violations = h.checkHistory()
				}
				if slices.ContainsFunc(violations, func(v checker.Violation) bool { return v.Check == bug.expectedCheck }) {
					h.logf("caught after %d faults\n%s", count, checker.SummarizeViolations(violations))
					return
				}
			}
			t.Errorf("%d faults caused no violation of %s", maxPlantedFaultCount, bug.expectedCheck)
		})
	}
}

// The bugs in the rules for lost voters need a rare order of events, so the simulation has to catch
// them: in a scripted scenario or, failing that, in a random history.
func TestPlantedBugsAreCaughtBySimulation(t *testing.T) {
	prerequisite.SkipUnlessRequested(t, *plantsBugs, "-planted")
	patchPaths, err := filepath.Glob("testdata/simulation/*.patch")
	require.NoError(t, err)
	for _, patchPath := range patchPaths {
		t.Run(filepath.Base(patchPath), func(t *testing.T) {
			executable := buildWithPatch(t, patchPath, "gitfleet/internal/cluster/simulation", "test", "-c")
			output, err := exec.Command(executable, "-test.skip=TestRun_", "-test.failfast").CombinedOutput()
			for seed := 1; err == nil && seed <= maxPlantedHistoryCount; seed += plantedHistoryBatchSize {
				output, err = exec.Command(executable, "-test.run=keepsPromises", fmt.Sprint("-seed=", seed), fmt.Sprint("-histories=", plantedHistoryBatchSize)).CombinedOutput()
			}
			require.Contains(t, string(output), "--- FAIL")
			t.Logf("%.300s", output)
		})
	}
}

// buildWithPatch runs goCommand on a package, with patched copies of the files that patchPath changes.
func buildWithPatch(t *testing.T, patchPath, packagePath string, goCommand ...string) (executable string) {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	patchPath, err = filepath.Abs(patchPath)
	require.NoError(t, err)
	copies := testcluster.NewWorkTree(t)
	replacements := map[string]string{}
	for line := range strings.Lines(copies.RunGit("apply", "--numstat", patchPath)) {
		name := strings.Fields(line)[2]
		original, replacement := filepath.Join(root, name), filepath.Join(copies.Directory, name)
		content, err := os.ReadFile(original)
		require.NoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(replacement), 0o755), os.WriteFile(replacement, content, 0o644)))
		replacements[original] = replacement
	}
	copies.RunGit("apply", patchPath)
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath, executable := filepath.Join(copies.Directory, "overlay.json"), filepath.Join(copies.Directory, "gitfleet")
	require.NoError(t, errors.Join(err, os.WriteFile(overlayPath, overlay, 0o644)))
	output, err := exec.Command("go", append(goCommand, "-buildvcs=false", "-overlay", overlayPath, "-o", executable, packagePath)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

// The tests above are too slow to run by default, so this one notices a patch that a change has outdated.
func TestPlantedBugsMatchTheSource(t *testing.T) {
	patchPaths, err := filepath.Glob("testdata/*.patch")
	simulationPaths, simulationErr := filepath.Glob("testdata/simulation/*.patch")
	require.NoError(t, errors.Join(err, simulationErr))
	require.NotEmpty(t, patchPaths)
	for _, patchPath := range append(patchPaths, simulationPaths...) {
		command := exec.Command("git", "apply", "--check", filepath.Join("test/faults", patchPath))
		command.Dir = "../.."
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", patchPath, output)
	}
}
