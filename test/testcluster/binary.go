package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// GetExecutable returns the path of the gitfleet binary: $GITFLEET_TEST_BINARY, or a build of
// this checkout, with the race detector if the test has it.
func GetExecutable(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("GITFLEET_TEST_BINARY"); path != "" {
		return path
	}
	path, err := buildExecutable()
	require.NoError(t, err)
	return path
}

// buildExecutable builds into bin/test, where `go build` skips an up-to-date binary.
// A lock on that directory serializes parallel test packages.
var buildExecutable = sync.OnceValues(func() (string, error) {
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	path, flags := filepath.Join(root, "bin", "test", "gitfleet"), []string{"build", "-buildvcs=false"}
	if HasRaceDetector() {
		path, flags = path+"-race", append(flags, "-race")
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	if output, err := exec.Command("go", append(flags, "-o", path, "gitfleet/cmd/gitfleet")...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", path, err, output)
	}
	return path, nil
})

func findModuleRoot() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module root: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(moduleFile))), nil
}

// HasRaceDetector reports whether the test was built with -race.
func HasRaceDetector() bool {
	info, found := debug.ReadBuildInfo()
	return found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
