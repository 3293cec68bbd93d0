package testcluster

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"testing"

	"gitfleet/internal/support/leaktest"
)

// maxParallelTestCount bounds the concurrent clusters, which share one disk: Raft moves the
// leaders of a node whose fsync takes 1.5 s.
const maxParallelTestCount = 8

// RunTests is the body of the TestMain of a package that starts clusters. It lowers the default
// of -parallel and fails if a goroutine, a node or a worker outlives the tests.
func RunTests(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelTestCount))); err != nil {
		panic(err)
	}
	if flag.Parse(); testing.Short() {
		fmt.Println("-short skips the packages that start clusters")
		return
	}
	// Most tests expect a deletion to be collected. Unlike a flag, the variable also suits released binaries.
	if err := os.Setenv("GITFLEET_RESTORE_WINDOW", "0s"); err != nil {
		panic(err)
	}
	leaktest.RunTests(m)
}
