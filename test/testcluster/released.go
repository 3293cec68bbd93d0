package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// releasedCommit is the latest release, whose data and nodes this checkout must accept.
const releasedCommit = "0b2bdf3"

// GetReleasedExecutable returns the path of a gitfleet binary of the latest release. It is built
// from the history of this repository, and kept in bin/test.
func GetReleasedExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildReleasedExecutable()
	require.NoError(t, err)
	return path
}

var buildReleasedExecutable = sync.OnceValues(func() (string, error) {
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	path := filepath.Join(root, "bin", "test", "gitfleet-"+releasedCommit)
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	source, err := os.MkdirTemp("", "gitfleet-"+releasedCommit)
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	// The rename keeps another test package from running a partly written binary.
	partialPath := fmt.Sprintf("%s.%d", path, os.Getpid())
	for _, arguments := range [][]string{
		{"git", "-C", root, "archive", "--output=" + filepath.Join(source, "source.tar"), releasedCommit},
		{"tar", "-C", source, "-xf", filepath.Join(source, "source.tar")},
		{"go", "build", "-C", source, "-buildvcs=false", "-o", partialPath, "./cmd/gitfleet"},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("build commit %s, which a shallow clone lacks: %q: %w\n%s", releasedCommit, arguments, err, output)
		}
	}
	return path, os.Rename(partialPath, path)
})
