package faults

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/faults/checker"
	"gitfleet/test/testcluster"
)

// maxPlantedFaultCount is the number of faults within which a planted bug must be caught.
const maxPlantedFaultCount = 40

var plantsBugs = flag.Bool("planted", false, "check that the harness catches the bugs in testdata")

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plantsBugs {
		t.Skip("builds a server for each bug; run with -planted")
	}
	for _, bug := range []struct{ name, fault, expectedCheck string }{
		{"no-read-index", "deposed-owner", checker.Linearizability},
		{"no-expected-seq", "random-links", checker.Linearizability},
		{"trust-stale-disk", "old-disk", checker.Linearizability},
		{"early-unpin", "kill-all", checker.Content},
		{"refuse-unresolved-write", "kill-owner", checker.NeverApplied},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Setenv("GITFLEET_TEST_BINARY", buildWithPatch(t, filepath.Join("testdata", bug.name+".patch")))
			h := startHarness(t, *seed)
			defer h.stopLoad()
			for count := 1; count <= maxPlantedFaultCount; count++ {
				h.waitUntilHealthy()
				faults[bug.fault](h)
				h.holdFault()
				violations := checker.CheckHistory(h.load.ListOperations())
				if slices.ContainsFunc(violations, func(v checker.Violation) bool { return v.Check == bug.expectedCheck }) {
					return
				}
			}
		})
	}
}
